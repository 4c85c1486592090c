# A test expected a second's frames in one binary table

**Found by** CI, in `test_http_tells_that_frames_are_provisional`.

**How it showed.** It found no list of ten qualities that are all marked.

**Cause.** Each window has a table of its own, and one ended 0.4 s into the test's second. That happens in one run of 64. With its second put across a window's end, the test failed in the same way.

**Fix.** It wants every frame marked in each window's table. It then passed across a window's end too.

**Wrong guess.** That the frames weren't saved yet. The old test passed with the stores' writes and syncs each delayed by 1.5 s. Nine tests that read a span a second after its end now wait for it to be saved all the same.

**Cost.** None to the product.
