meridian_tests(site meridian_site)
