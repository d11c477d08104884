fabric_test(history fabric_history)
