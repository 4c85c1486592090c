# A change that only a lost node had undid a saved one

**Found by** a model fixing rival changes.

**How it showed.** store-1 took `roster add gateway` and was cut off before it passed that on. A second `roster add` said Saved. When store-1 returned, its change sorted first, and the saved one was void.

**Cause.** Nothing in the two records tells which was saved, and the second judge couldn't know of the first.

**Fix.** Before a judge takes a change that must be judged in turn, most stores write its id to disk. A later judge learns of that with the floor. If nobody has the change, it answers `in_doubt`, and the command
commits an overruling and tries again. No such change is called saved while an intent is unaccounted for, so an overruling that is stranded in its turn is overruled too. It is stored as the acknowledgement of an
incident, because programs of 0.2 stop fetching changes at an action that they don't know.

**What failed.** These were argued and dropped. Letting the later of two records win: the later one can be the stranded one. A second record that confirms each saved change: it doubles the audit, and a node that catches up would void
changes until their confirmations came. Paxos with the record at the stores: megabytes inside a lease of a second, and a change that nobody had could be completed days later.

A tester found that the keys of an overruled `key rotate` stayed in the folder and went into bundles. A command now puts keys in place only once its change is saved, or a later one finds it at the nodes, and a key that the site
lacks after an overruling counts as lost.

**Tests.** `test_no_bundle_gets_the_key_of_an_overruled_change`, `StrandedChanges.*` in `changes/keeper_test.cpp`, and `test_a_change_that_only_a_lost_node_had_undoes_no_saved_one`. The expected failure wanted the second change saved at one submission; it now takes the overruling first.

**Cost.** One more sync at most stores, and up to 10 ms, for each change of the model, roster or station keys. These are refused while most stores can't write. A command of 0.2 can't overrule, and is refused until a newer one has.
