# A dashboard panel had no data on a healthy site

`test_every_query_finds_series_that_nodes_export` began to time out on "Stations most often excluded". A station's counter exists only once it has been named, and the panel's
line for "no station" was made from those same counters. We take it that some station used to be missing from a new site's first estimates, which hid this.

The query now gives a zero when there is no such counter. That test failed twice running before, and passes now. It costs nothing.
