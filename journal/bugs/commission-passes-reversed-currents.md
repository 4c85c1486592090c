# `commission` passed reversed currents

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| A model testing the tools | It found nothing at a station whose first rows were marked. | It took the five fullest timestamps, and counted marked rows as there. | They count as missing. It takes more timestamps for channels that those five lack, and a fault needs most of those that have its channel. | `Wiring.AChannelIsJudgedOnTheTimestampsThatHaveIt` |
| Its own test | 7 of 380 reversed channels passed. | Each was the only reading of its far bus. | Such a current is named if it mirrors the case's, as signed ones are live. It gets no remedy, since power may really flow that way. | `Wiring.NoReversedChannelIsMissedOrMisnamed` |

Counting marked rows as gaps wouldn't have done alone: two stations that are marked in turn leave one of them out of all the fullest timestamps.

A wrong ratio in a current that nothing checks reads as another load, and still passes.
