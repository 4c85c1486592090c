# One folder was two models on processors with and without FMA

**Found by** a model checking what the code assumes of libraries.

**How it showed.** A gateway without FMA skipped every timestamp, and `history` there knew no archived estimate's model.

**Cause.** Each program works the first model out from angles in text files, glibc picks its sine by the processor, and the hash covers the last bit.

**Fix.** The file `exact_phasors` has the bits, and a value that is within rounding of its recorded one takes that. `init` writes it. For an older site `upgrade` does, if most estimators have the hash that its own machine gets.
A sine of our own was the first idea. It would have changed the hashes that archives and running nodes name, and so could have served only new sites.

**Tests.** `test_a_folder_is_one_model_on_processors_with_and_without_fma`, `test_upgrade_gives_an_older_folder_the_exact_phasors_that_its_estimators_have`.

**Cost.** 16 bytes a bus and channel in each bundle. Estimates that an odd estimator of 0.2 made stay readable only on a machine like it, from a folder without the file.
