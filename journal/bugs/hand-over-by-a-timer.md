# A drained concentrator let go on a timer

**Found by** a model testing the connectors. With an STTP publisher that took 10 s over its metadata, `restart` lost 5 s of frames on two paths.

**Cause.** A drained concentrator hung up after 2 s, whether or not anyone else had a frame.

**Fix.** Estimators tell a draining concentrator, in the message that they already send, which devices no successor delivers. It keeps those for up to 45 s. That alone mended only `drain`: `restart` went on after its own pause, and now waits for the hand-over too. Waiting for all paths was rejected, as a device that takes two clients would never admit the successor. A device that may take one client keeps the timer. A new model still gives its readers a fixed lead of 5 s.

**Test.** tests/lab/devices/test_hand_overs.py.

**Cost.** A drain can take 45 s longer.
