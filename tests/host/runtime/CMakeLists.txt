set(test_cpus 4)  # the fewest on which a process has two threads for pacing
fabric_test(runtime fabric_runtime fabric_clock)
