fabric_test(as_run fabric_sim fabric_roles fabric_store)
