fabric_test(judge fabric_judge fabric_signal)
