# `commission` changed a healthy station to match a bad one

**Found by** a model testing as a power engineer, on Svedala.

**Cause.** Explanations were sought only at the stations next to the suspect, though zero injections carry a misfit much further. And only the estimator's suspects were examined, so a current that was turned by 30° was neither named nor listed as not judged.

**Fix.** Every station that misfits may offer an explanation. If one fits as well, and the remedy takes its gain away, both are named and neither gets a remedy. Any station that still misfits at the end is examined too. A turned voltage is no longer put down to its whole station where the other channels can't tell.

Of 708 single mistakes on Svedala, nine had changed healthy channels and one was missed. Now none does either, and 477 get a remedy where 473 did.

**Test.** `test_commission_changes_no_healthy_station_to_match_a_distant_one` fails without the fix.
