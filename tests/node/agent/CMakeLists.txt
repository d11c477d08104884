fabric_test(agent fabric_agent)
