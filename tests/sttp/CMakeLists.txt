meridian_tests(sttp meridian_sttp)
