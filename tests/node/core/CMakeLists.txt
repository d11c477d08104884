fabric_test(node fabric_node)
