fabric_test(sim fabric_sim)
