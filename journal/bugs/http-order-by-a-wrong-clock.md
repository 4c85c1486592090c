# An order over HTTP was dated by its gateway's clock

Found by a model testing the core. With one gateway 12 s ahead, an order took effect that much later, and so overruled a release that was given after it.

The route read the machine's clock, where its neighbours use the time that the gateways tell. It now uses that time too, and so does the default time of `/model`. That costs nothing. A token's expiry, a change's time of issue and a relay that hasn't heard the time still go by the machine's clock.

`test_an_order_over_http_is_not_put_off_by_its_gateways_clock` fails without the fix.
