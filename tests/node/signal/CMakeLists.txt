fabric_test(signal fabric_signal fabric_judge)
