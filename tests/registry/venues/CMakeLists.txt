fabric_test(venues fabric_roles fabric_sim)
