# A proven time yielded to wrong clocks

Found by a model testing the core. Three clocks that stepped 100 ms ahead darkened every first version. Three machines that booted with wrong clocks, before their uplink, outvoted the two that had run on.

A step within the stations' doubt was believed for good, and a time that had merely gone unopposed had a full vote. Now an estimator goes back to its counted time if the stations come late by a machine that is ahead, and stays there until that machine returns. Stations so veto a step, but cause none. An unopposed clock that contradicts every proven one has no vote, and its owner still inherits the proven time.

Refusing every small step forward would have kept a site that started a little slow from ever being corrected. So such a step still costs first versions for up to a second.

The two tests of clocks in `tests/lab/subscribers/test_time.py` failed without the fix.

A tester of the fix found that machines which reached the stations, but not the survivors, kept their time. Late frames had counted as a witness. Now only timely ones end the inheriting.
