fabric_test(router fabric_router)
