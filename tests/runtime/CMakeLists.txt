fabric_test(runtime fabric_runtime)
