# Mending, or a stopped prune, deleted a backup's only copy

**Found by** a model testing other testers' leads.

**How it showed.** `--mend` deleted files that it couldn't read for a moment, though retention had taken their span from the site. After Ctrl-C in `--prune`, the next plain run finished the pruning, and still vouched for the span.

**Cause.** A window was rewritten without whatever couldn't be read. A run adopted the whole checkpoint of one that was cut short, removals included.

**Fix.** A damaged segment or page of summaries stays until the very same blocks are back, or the stores are shown to have the whole window. So does a merged logbook that can't be read. As an unread segment may come back beneath a later one, a block is now the union of its segments' versions. Of a checkpoint, only entries that keep all their committed segments are taken up, which also covers checkpoints that release 0.4 left.

**Tests.** `test_the_only_copy_outlasts_stopped_prunes_mending_and_the_restored_retention`.

**Cost.** Damage that can't be mended stays, and `verify` names it, until it is pruned. A run reads each page of summaries before it changes it, and adds nothing to a damaged one.
