meridian_tests(trust meridian_trust)
