meridian_tests(scada meridian_scada)
