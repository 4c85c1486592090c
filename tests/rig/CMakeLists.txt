if(MERIDIAN_BENCHMARKS)
  meridian_tests(rig meridian_rig meridian_gateway)
endif()
