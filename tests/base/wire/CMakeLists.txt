fabric_test(wire fabric_wire)
