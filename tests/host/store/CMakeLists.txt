fabric_test(store fabric_store)
