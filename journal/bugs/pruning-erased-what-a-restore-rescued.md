# Pruning on a full disk erased what a restore had rescued

**Found by** a model testing the operator's tools.

**How it showed.** A restore undid a mistaken retention time. The backup's disk then filled, and `backup --prune` removed the rescued span. If it lacked the room to fetch that again, it exited with 1, and `verify` called the backup sound. A second restore had none of 240 frames and estimates.

**Cause.** A restore puts back the stores' records of deletions together with the blocks, and nothing strikes them off. An ordinary run also lists the stores' blocks before it forgets one, but `make_room` went by the records alone.

**Fix.** Both of its ways to free room take the same listing as an ordinary run, and spare any block that a store has. They spare the whole window if the listing is slow, or damage could hide a block.

**Tests.** `test_pruning_on_a_full_disk_spares_what_a_restored_site_keeps`, and `test_erasing_in_place_spares_restored_estimates_that_are_held`.

**Cost.** One more request to each store for each window that is freed or spared on a full disk, and one for each segment that is erased in place.

**Still open.** The records stay wrong. So restored estimates aren't deleted again, and a rescued span that the stores lose later still passes for deleted. `tests/known/test_known_prunings.py` shows both. Striking the windows off at the restore should mend them, and was not tried. It must first prove each window whole against its receipt, or reads would call a partly deleted one complete.
