# A value carried across a branch that had lost its flow

Four bugs, found by a model testing the estimate against a network solver of its own. All their tests are in `tests/estimation/cut_off_test.cpp`, and each failed before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A plant's line tripped, its meter went from 553 MW to nothing, and the grid's bus stayed `checked`, 54° off. | With an empty switchyard between line and plant, `Inquest` answered "closed" without asking whether both ends were seen. | It asks, as it already did for a pocket with a load or generator. |
| A plant that is idle in the case sent 150 MW and tripped. Its dead bus kept 1.01 pu. | A current that is idle in the case never counted as carried. | It counts once its mean is over 0.1 pu. A solver that didn't see it fall takes the others' word, if the branch leads to a generator. |
| A cut-off station read 0 V and 0 A, and its live neighbour was published at 0.001 pu. | Two sides with no sign of life were taken as joined, though one had generators. A line that is idle in the case was never examined. | Every idle current at a dead bus is examined, and a side that may have a source is doubted. |
| A town kept live by a plant that the case has out of service was called `dead`. | Only generators in service counted. | So does one with a rating, and a negative load, unless a voltage there is known. |

We first took the others' word for every branch that is idle in the case. No test objected. But such a branch is also doubted while another beside it is open,
and a restarted solver would then have kept it out for ever.

The cost is that these buses have no value until their flow is back, also when it was the plant that tripped and the line is closed.
