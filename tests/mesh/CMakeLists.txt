fabric_test(mesh fabric_mesh)
