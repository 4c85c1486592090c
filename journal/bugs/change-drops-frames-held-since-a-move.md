# Any change of the site drops frames that were held since a move (open)

**Found by** a model testing the fixes of held frames.

**How it showed.** A pushing device was edited, and sent its next configuration 42 s later. Its concentrator was removed meanwhile, or the station was moved. A user was added over 30 s after that. Of 420 held frames, 349 to 368 never reached the archive, and nothing said so. Without that last change none was lost, and before those fixes all were.

**Cause, by reading.** The change rebuilds the site without the replaced model, so `bind_streams` makes the binding after the move again with no station. Keeping the bindings of a stream that holds frames should mend the first 30 s, after which the stores refuse a former reader. That hasn't been tried, and there is no test yet.
