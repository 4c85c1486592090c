# `model shadow` approved a model that read no channel

**Found by** a model testing the operator's tools.

**How it showed.** Every name in channels.csv had a prefix that the devices don't send. All channels were missing and all buses unobservable, and `shadow` said that the frames fit at least as well.

**Cause.** The verdict counted only what was excluded or flagged, and nothing is when nothing is read.

**Fix.** It also counts channels that their stations' frames lack, and fails if fewer of the buses that both models have get a value. New stations that don't send yet, and new buses, still count for nothing.

**Test.** `test_shadow_fails_a_model_that_reads_less`, which fails without the fix.

**Cost.** A model that gives up buses on purpose fails too. `activate` doesn't ask for `shadow`'s word.
