meridian_tests(node meridian_node)
