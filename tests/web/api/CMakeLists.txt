fabric_test(api fabric_api)
