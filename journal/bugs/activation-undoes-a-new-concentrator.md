# `model activate` took a new concentrator off the lists of devices that push

**Found by** a model testing the operator's tools.

**How it showed.** A model was staged, a concentrator was added, and `push://` devices were pointed at it. The activation said Saved, and that concentrator then ignored them. With a device's other concentrator dead, none of 50 frames was archived.

**Cause.** [The check for undone edits](activation-undoes-station-add.md) compared only which stations exist.

**Fix.** It also refuses a model that lacks a concentrator that has since come onto a `push://` device's list, by an addition or in place of one that was removed.

**Considered and dropped.** Refusing for every station. A dialled device is dialled by the others and an agent goes on to its next, so they lose nothing, and every staged model would be stale after a `roster add`.

**What is left.** A `rollback` straight after `roster add` undoes its lists, as that is the last change of the model.

**Test.** `test_a_staged_model_takes_no_new_concentrator_from_a_device_that_pushes`, which fails without the fix.

**Cost.** Such a model must be staged again.
