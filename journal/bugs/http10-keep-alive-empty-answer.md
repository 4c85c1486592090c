# Over HTTP/1.0 with keep-alive, a long answer was an empty 200

**Found by** a model that tried to break the fix for answers that are cut off over HTTP/1.0. Release 0.2 has it too.

**How it showed.** `curl --http1.0 -H 'Connection: keep-alive'` got `Content-Length: 0` and exit code 0 for any answer of over 2 MB, whose bytes then followed on the open connection.

**Cause.** The earlier fix took every answer of unknown length over HTTP/1.0 to end by closing. Asked to keep the connection, libevent states the length of its empty buffer.

**Fix.** Such an answer ignores the request's `Connection` header.

**Test.** `Streams.AnAnswerOfUnknownLengthEndsItsConnectionOverHttp10WithKeepAlive`.
