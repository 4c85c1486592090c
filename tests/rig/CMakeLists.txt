if(MERIDIAN_BENCHMARKS)
  meridian_tests(rig meridian_rig)
endif()
