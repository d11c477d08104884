fabric_test(sim fabric_sim fabric_roles fabric_console)
