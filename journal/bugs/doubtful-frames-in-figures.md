# Some figures used doubtful readings, and didn't say so

**Found by** models that went through the admitted limits (B9, B86) and used the Python client.

| How it showed | Cause | Fix |
|---|---|---|
| HTTP's trends, completeness and formats `binary` and `c37118` gave provisional frames as good. | Only formats with a text for the quality had the remark. | `provisional_from`, a quality bit, and a header frame |
| Frames from an edit that was undone entered trends and summaries. | `configuration unconfirmed` stood both for a missing sighting and for a sign of an edit. | Trends leave out the second kind. |
| A line that carried 80 MW was given 0 MW. | The station's only voltage sensor was dead. | No value if the voltage is under 0.05 pu while current flows |
| HTTP refused a bus's old and new numbers together. | One model had to have all the buses. | Each bus need only be in some model of the span. |

Leaving out every unconfirmed frame would have emptied the trends of a device that never confirms, so only those near a sign go.

**Cost.** A device's restart also looks like two changes, so the good frames between those two sightings are left out of trends. Measured power has no value during a bolted fault at the bus, which looks like a dead sensor. Summaries that were made earlier aren't made again.

**Tests.** `Queries.OnlyAStationsOwnSightingsJudgeItsFrames`, and three in `tests/lab/stores/test_reads.py`.
