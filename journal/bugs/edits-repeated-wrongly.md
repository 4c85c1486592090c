# An edit was repeated wrongly on another model

Found by models testing plain use, the operator's tools, and the fix for the system's edits.

| How it showed | Cause | Fix |
|---|---|---|
| A rollback moved a sensor to another node. | The node went by its row. | It goes by its id. |
| `station add` refused a load's current. | The feeder that the tables added was dropped. | A station brings its feeders along. |
| A second rollback undid the same change. | The first one's 5 s of notice passed for a schedule. | Any rollback may have that notice. |
| A model with another address dropped the `pmu=` of `upgrade`. | Whole addresses were compared. | It is refused, as nothing shows whether that is the same device. |
| A rollback of reordered concentrators brought back dropped paths. | Only equal lists lost a name. | Lists that differ only in order do too. |

The design was to repeat edits by writing all tables and reading them again. That would have changed more than these need. My first version crashed `station add`, since an unsealed model gives a voltage a node even without equipment; the existing tests caught that.

The first three tests are in `tests/lab/operating/test_switching.py`, and failed without the fix. The last two are in `model_plan_test.cpp`, and were run only with it.
