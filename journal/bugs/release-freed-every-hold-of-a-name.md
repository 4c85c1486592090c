# Releasing a hold freed every span of that name

**Found by** a model testing the operator's tools, from reading.

**How it showed.** Two spans were held as `trip`. One `hold trip --release` said Saved and freed both, so retention could delete a span whose operator had released nothing.

**Cause.** Names need not differ, and a release goes by name.

**Fix.** The command refuses such a name, and lists its spans, unless it is given `--all`. Refusing the second hold was rejected: a hold that a script fails to make loses data too.

**What is left.** The check is the command's. A span that is held in the same instant is still released.

**Test.** `test_releasing_a_hold_frees_no_other_span_unasked`.
