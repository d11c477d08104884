fabric_test(registry fabric_roles fabric_sim)
