# A device that hung up a few times was left with one path for a day

**Found by** a model listing the known bugs.

**How it showed.** A device hung up on both readers six times, 2 s apart. When the first concentrator then died, frames were lost.

**Cause.** Any second hang-up within 5 s was taken for an eviction by the other reader.

**Fix.** A rival that was getting data dials again in 0.1 s, so only a connection that lasts under a second counts in full. Ten slower ones count as one, so a slow rival is still recognised.

Trying again sooner than in a day was ruled out: each try costs a true one-client device some frames.

**What is left.** See [quicker hang-ups](quick-hang-ups-lost-a-path.md).

**Tests.** `test_a_device_that_has_restarted_a_few_times_keeps_both_paths` in `tests/lab/devices/test_devices.py`.

**Cost.** Two readers whose dials take over a second fight ten rounds longer.
