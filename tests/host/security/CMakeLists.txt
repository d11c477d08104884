fabric_test(security fabric_security)
