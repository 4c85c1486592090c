if(MERIDIAN_BENCHMARKS)
  meridian_tests(rig meridian_age meridian_gateway)
endif()
