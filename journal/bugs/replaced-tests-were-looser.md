# Some tests of fixed bugs were looser than those that they replaced

**Found by** a model that had written none of them, and compared each with its original.

**How it showed.** The test of `status` at one frame a second passed without a check if any timestamp was skipped. The relay's clock was only set an hour ahead, and no longer half a second. Nothing restarted
the gateways under a subscriber of corrections, held Python's `Archive` to its timeout, renewed `users` from a backup, or asked for an angle across a split with all buses. Ten tests that count skips or seconds on
real programs had become unit tests, or checks of a log line.

**Cause.** A test that must pass can't depend on the machine's speed, and more than the timing was taken out.

**Fix.** The untimed checks are back in `tests/known/test_fixed_*.py`. Nine timed ones are in `lab/timed/test_deadlines.py`, and run only with `MERIDIAN_TIMED=1`.

Of 23 originals, 22 passed on their one run, on two shared cores. `test_retiring_a_users_old_certificate_leaves_no_gap` failed beside another site, with 135 estimates lacking among eight subscribers, and passed
alone. It is an open bug again. Its cause was not looked for.

**Left.** Seven tests wait up to 60 s where they allowed 5 to 12 s: two of a store's catch-up, and those of history after a restart, `resume`, an unknown bus, signing out, and the console's count of skips.

## A second check

Another model read the tests that changed with the later fixes, and found thirteen looser than before.

- Nine originals are back in `lab/timed/test_faults.py`, and passed once on an idle machine. Like `lab/timed/test_deadlines.py`, it isn't part of CI.
- The original of the pushing device at `restart` still fails, with 39 estimates that lack it. Its replacement had looked only at the archive. It is a known issue again.
- Two tests of spurs have their workload back, and one of them is a known issue.
- Not put back: a real hold during a stalled unlink, which is now a unit test with a stub; exactly six turns each at the original workload, where one more or less is allowed; and the check that no false notice of unknown losses comes in `agreement_test.cpp`.

A third model checked those against their originals, and found them the same. It put back what was still missing:

- In CI: clocks that are 20 s ahead and then put right; activating a model that names no concentrators; a bus tie's flow over HTTP; and that a step back repeats no timestamp.
- Among the timed tests: seven more originals, whose replacements wait longer or have no real programs.
- As a known issue: stations with one path at a new certificate, where their concentrator reads plain devices.
