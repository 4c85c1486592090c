# A model that had been active undid a later `station add`

**Found by** a model testing the operator's tools.

**How it showed.** A site went from its summer model to its winter one, and added a station. `model activate summer` said Saved, and the station was turned away from then on.

**Cause.** [The check](activation-undoes-station-add.md) took every model that had once been active for a rollback.

**Fix.** Only `rollback` is exempt. Any other such model is compared with the stations in force, if one was added or removed since it was last activated or staged.

**Test.** `test_a_model_that_was_active_undoes_no_later_station_add`, which fails without the fix.

**Cost.** Such a model must be staged again, even as it is.

**What the fix broke.** A model testing it activated a model with another station, rolled it back and added a concentrator. The first model was then refused for a removal that nobody had made. Until the first edit, the comparison now follows whole
activations. `test_a_model_that_was_rolled_back_can_be_activated_after_a_change_of_roster` fails without that.

That first mending followed models that were still waiting too, so a `station add` of a station that one of them had made no difference, and was undone. A second model testing it found that.
The comparison now begins with the model in force at the first edit's own time: `test_a_staged_model_undoes_no_added_station_that_a_waiting_model_had_too`.
