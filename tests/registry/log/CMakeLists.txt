fabric_test(log fabric_log fmt::fmt)
