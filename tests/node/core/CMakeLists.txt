fabric_test(node fabric_node fabric_signal)
