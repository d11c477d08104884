fabric_test(time fabric_time)
