# A new CGMES export turned a 60 Hz site into one of 50 Hz

**Found by** a model testing as a power engineer.

**Cause.** A case that states no frequency got its format's default, even when it was staged for a site that has one.

**Fix.** It keeps the active model's frequency.

**What is left.** A frequency that a case states wrongly is still not compared with the stations'.

**Test.** `test_a_new_case_without_a_frequency_keeps_the_sites` fails without the fix.
