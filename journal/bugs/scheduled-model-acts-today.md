# A model scheduled for tomorrow acted today

**Found by** models testing the core, the clients and the operator's tools, each on its own.

**How it showed.** After `model activate --at` tomorrow, plain devices that move or retire tomorrow were dropped at once, two that swap were archived under each other,
agents stopped signing, and `forward` sent filler. `model recut` put tomorrow's model in force, `rollback` left a bad one, and `station remove` waited a day.

**Cause.** `Site::models` was a vector whose last entry is the last one scheduled, and about thirty places took `back()` for the model in force. Commands did the same with
the last activation. With two waiting, a concentrator looked only at the first and the last.

**Fix.** `site::Timetable` has no `back()`: each question names a slot. Most callers needed only that. Four needed more.

- Going by the model in force at each tick would still put the frames on their way at the changeover under the wrong station. A stream now has one binding for each model
  near the present, and each frame's stamp chooses among them.
- A station's route has to work on both sides of a change. For the last 3 s it prefers the concentrators that both lists have. The first idea, more paths for a while, was
  dropped unbuilt: a frame that waits for three answers isn't looked at again when two become enough.
- An agent's bundle held one model and no time. Its change now has the waiting versions too. The agent signs if any of them wants that.
- Commands that edit the model (`edit_models`) edit the active one and every waiting one in one change. A model that an earlier command put in force with its own few
  seconds of notice counts as active, or `station add` would undo a `model activate` that followed it at once.

A query now looks at every model that was activated in its span.

**Tests.** `tests/cluster/test_scheduled_models.py`; `Changes.ASpanHasEveryModelThatHeldInItAndNoOther`.

**Cost.** A command stages one model for each that waits. A plain device that only a waiting model has is no longer read until 5 s before that model's time.
