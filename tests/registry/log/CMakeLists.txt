set(in_virtual_time ON)
fabric_test(log fabric_log fmt::fmt)
