# An open console died when a gateway's machine was replaced

**Found by** a model testing the operator's tools in a browser.

**How it showed.** After `roster replace --host NEW` of the gateway that had served the page, incidents and health were unknown at once, and the feed was stale once its stream ended. After that of the other gateway, the console never failed over.

**Cause.** Three lists of gateways were of one moment: the origins that may read answers, the page's `connect-src`, and the page's own list, which it read only when a stream opened.

**Fix.** Every address that a gateway ever had may read answers. The page may connect to any HTTPS address, and reads the list every 3 s. It also forgets removed gateways, to which it would have gone on sending its token.

**What stays.** Whoever has a former address can serve a page from it, and a browser would show its certificate for that page's requests. So such a page must bring a token, and is otherwise told to open the console again. Reloading by itself was rejected, as it loses an operator's note.

**Test.** `test_an_open_console_outlives_every_gateway_that_it_first_knew`.

**Cost.** `connect-src` no longer limits where a script could send data. Scripts still come only from the gateway.
