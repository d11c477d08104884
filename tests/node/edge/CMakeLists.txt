fabric_test(edge fabric_edge fabric_signal)
