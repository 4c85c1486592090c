# Every agent took its site for release 0.1

**Found by** a model testing the connectors. Signed frames that were 20% off were exported with no remark, and a new agent signed another PMU's frames.

**Cause.** A bundle's meridian.toml says 0.1, so that old agents can load it. Two safeguards wait for release 0.4, and so never came on at an agent's start.

**Fix.** The bundle has a file `release`, which old agents ignore. An action in the bundle's change was rejected, as released agents would have read it too. An agent also remembers its configuration as sighted only if the site took sightings then.

**Test.** tests/lab/devices/test_hand_overs.py.

**Cost.** An agent gains this only with a fresh bundle, at its next start.
