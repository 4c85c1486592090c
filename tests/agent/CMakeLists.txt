meridian_tests(agent meridian_agent)
