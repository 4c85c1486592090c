meridian_tests(store meridian_store simulated_machines GTest::gtest)
