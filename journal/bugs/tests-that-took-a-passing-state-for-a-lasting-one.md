# Two tests took a passing state for a lasting one

**Found by** CI, on a commit where both had passed before.

**How it showed.** `test_full_stores_stop_no_estimate_and_still_answer_reads` saw three full stores, and then `doctor` exited with 0.
`test_metrics_status_and_doctor_tell_of_silent_and_late_stations` saw `status` count 30 of 35 stations, and then `doctor` counted 35.

**Cause.** In both, the commands told the truth, and the test had waited for something that also holds in passing.

- A store at its cap holds a log and open windows. Sealing them makes room, so it takes writes again until that room is used. Over a minute, stores with a cap of 1 MB did so
  every 3 to 17 s. In CI's log all five took writes 0.4 s after they were full. The test also counted a store that was still starting as full.
- A scenario starts at least half a second after nine tenths of the stations are heard. Until then its silent stations send. The count of usable stations rises from 0 to 35 as they connect, and `status` caught it at 30.

My first guess at the second was that a skipped timestamp resets the gateway's count. Skips aren't counted at all, and `doctor` also heard frames on all 70 paths.

**Fix.** The first test takes its answers from a span in which three stores stayed full, by their status before and after and by their logs. It now also checks that `doctor` names the cause.
The second waits for the scenario's start. No limit, workload or assertion was loosened.
