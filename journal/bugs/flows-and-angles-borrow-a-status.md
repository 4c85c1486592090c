# Flows and angles had a status that they hadn't earned

Found by models testing the estimate's values, the switching and plain use.

| How it showed | Cause | Fix |
|---|---|---|
| One unsigned station moved a tap changer's `anchored` flow. | The flow was a mean of all its current readings, and the tap takes up what a false one misses by. | From revision 0.5, a signed reading alone gives the flow. Readings that contradict each other give none. |
| An unsigned breaker bit made an idle line open and `anchored`. | A signed current that was named with the branch counted as showing it open. | It does so only if the ends' voltages differ by more than their bounds. |
| One concentrator reversed a short line's `checked` flow. | Two stations counted as two witnesses. | They count as one if both may have come through one concentrator alone. |
| The angle between two islands that a coupler had parted was `anchored`, over HTTP. The console had the same code. | Islands went by the model's ends of each branch. | Flows carry their present ends, and the console gets those in a new message. |
| A cell's correction called other cells' flows `unobservable`. | Every selected branch was listed. | Only that cell's are. |

## Cost

A record doesn't name the concentrator of a station with one path, as that would add two bytes a station for every subscriber. So two such stations are one witness whenever their lists of concentrators overlap, and their flow is `unchecked`.
A true trip with no signed bit is `unchecked` if the line's ends stay within their bounds of each other.
A store sends a gateway the whole estimate, in place of the picked buses, if a picked flow's station has a lone copy. That spared a new message.

## What is left

The event detectors still read a record in their own way, and still take an idle signed current for proof of a trip. A filtered stream still chooses an angle's cells by the model's branches, which can only cost the angle its value.

## Tests

`tests/lab/estimates/test_derived.py` covers all rows but the third, and each test failed on the program before the fix. `Flows.AreNotCheckedByTwoStationsThatCameThroughOneConcentrator` covers that one. The console's part has no test of its own.
