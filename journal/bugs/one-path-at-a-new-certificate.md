# Stations with one path missed estimates when their concentrator's certificate was retired

**Found by** the project's own list of known issues.

**How it showed.** A few estimates lacked them.

**Cause.** The estimators close the links that have the old certificate, and the concentrator dials again within a quarter of a second.

**Fix.** `credential retire` drains such a concentrator first, as `restart` does. A reader of a one-path TCP device also dials every 0.1 s for its first 8 s, where it backed off to 1.6 s while the last reader still held the device.

**What didn't do.** The first version spared only a one-path device's first concentrator. A model testing the fix had it drain the only reader of a device with two paths, which lost 34 frames.

**What is left.** It doesn't drain one that any plain device lists: the move would lose frames for good, to save a few estimates. Making the new link before the old one goes wouldn't do either, by reading: an estimator forgets a concentrator's stations when a link is replaced, so the gap would only shrink to a round trip, and come to all concentrators at once at `credential renew`. The quicker dial is [tested with two paths](two-drains-in-a-row.md).

**Tests.** `test_stations_with_one_path_are_elsewhere_when_a_concentrators_certificate_is_retired` and `test_a_plain_devices_reader_is_not_drained_for_its_certificate`.

**Cost.** 2 s for each such concentrator.
