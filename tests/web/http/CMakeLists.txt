fabric_test(http fabric_http)
