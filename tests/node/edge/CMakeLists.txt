fabric_test(edge fabric_edge)
