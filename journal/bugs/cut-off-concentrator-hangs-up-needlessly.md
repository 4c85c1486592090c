# A concentrator that was cut off hung up on devices that had room for a stand-in

**Who found it.** It was the admitted rest of [an earlier fix](outage-of-estimators-loses-frames.md).

**How it showed.** With all concentrators cut off for 12 s, a device with one path lost 6 or 7 frames at 10 a second.

**Cause.** Every device with one path was taken to serve only one client, so its reader hung up for 0.6 s in case a stand-in was being turned away.

**Fix.** The reader first makes a second connection. If data come on that, a stand-in would get them too, and the reader keeps the device.

**Cost.** The device sees one more client for a moment. One that leaves further connections waiting is let go up to a second later.

**What can't be fixed.** A device that turns the second client away still loses 0.6 s. Its reader sees the same whether it alone is cut off or all are, and in the first case it must let go. One that serves only its newest client drops the reader, which dials again after 0.1 s.

**Its expected failure once passed in CI.** A stand-in may still be reading when the cut comes, and then reads on. The two usually hang up together. With one of them stopped for 1.7 s they took turns, and two runs of two lost nothing. Whether that happened in CI isn't known.

**What the fix broke.** A model testing it lost 779 frames, where release 0.4 lost 37. The second connection evicted a reader that had given way before, and so it gave way again, to nobody. The first repair of that [broke failover](no-failover-after-quick-hang-ups.md). The reader now doesn't count that eviction.

**Tests.** The first two in `tests/lab/devices/test_absent_concentrators.py`. The second guards against taking a connection alone for proof.
