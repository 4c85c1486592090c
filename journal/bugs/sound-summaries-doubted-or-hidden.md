# Sound summaries of deleted time were hidden or doubted

**Found by** models that tested the stores and the operator's tools.

## After three empty disks

Trends had no values for the time of which one kind was deleted, though two stores had every summary. After such a loss a store wants each summary made again, unless it lists the window as deleted. A new disk doesn't inherit the lists of single kinds, so it never vouched, and the maker waited for a third voucher. Now any store's word that a window is deleted counts for that rule.

At first new disks didn't store the others' lists. A tester then put a hold on such a span and replaced every disk, and the deleted kind read as missing. Now a store records what three list, if it holds none of it. One store's word won't do for that: it can delete before the summary of a shard in which it holds nothing is saved, and a new disk would then stop repairing that shard. `Summaries.NewDisksLearnThatOneKindOfAHeldSpanWasDeleted` shows that part.

`Summaries.OfOneDeletedKindOutlastThreeDisks` shows the first. It also caught a mistake of the new inventory, by which lost estimates put a doubt on the frames' summaries.

## After an estimator's return

It offered its last estimates again after their window had been deleted. Three stores took them, so the summary was made again from a deleted window. But a summary of estimates is undoubted only if its read had all that were published. So it is now final, and is only relabelled. Refusing such estimates would have raised the alert for unsaved ones.

`Summaries.AreNotSpoiltByAnEstimateThatComesAgainAfterItsDeletion` shows it.

## After a restore

Trends, completeness and events were doubted for all the time whose frames were deleted before the first backup, or pruned from it. A deleted window has no receipt, and a restore doubts every window without one. Now restored stores leave out the windows that their restored lists name as deleted.

Calling those windows settled in the backup would have been wrong. With no receipt and no blocks, an export of them would be empty and complete. They stay owed, and so read as deleted.

`test_a_restored_site_trusts_the_summaries_of_what_was_deleted_before_its_backup` shows it.
