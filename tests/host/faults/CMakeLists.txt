fabric_test(faults fabric_faults)
