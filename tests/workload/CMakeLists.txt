fabric_test(workload fabric_workload)
