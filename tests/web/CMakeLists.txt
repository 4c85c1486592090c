meridian_tests(web meridian_web)
