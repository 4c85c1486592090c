meridian_tests(net meridian_net meridian_trust)
