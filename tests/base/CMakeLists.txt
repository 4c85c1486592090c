meridian_tests(base meridian_base)
