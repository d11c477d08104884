set(in_virtual_time ON)
fabric_test(edge fabric_edge fabric_signal)
