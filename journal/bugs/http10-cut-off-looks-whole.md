# Over HTTP/1.0 an answer that was cut off looked whole

**Found by** a model reading what the code assumes of its libraries. With five of eight stores down, `/readings` gave 200 and a part of the frames.

**Cause.** A long answer that turns out incomplete is ended by closing the connection. Without chunks, that is also how a whole one ends.

**Fix.** From the start of such an answer until its last byte is out, the connection is reset if it ends, by a crash of the gateway too.

**What failed.** SO_LINGER alone, which still serves for a crash: libevent shuts a socket down in good order before it closes it.

**Test.** `Streams.AnAnswerThatIsCutOffDoesNotLookWholeOverHttp10`.

**Cost.** None known. A client that ignores a reset is still misled.
