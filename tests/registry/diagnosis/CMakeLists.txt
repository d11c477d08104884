fabric_test(diagnosis fabric_roles fabric_sim)
