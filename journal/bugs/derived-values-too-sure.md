# Frequencies, flows and angles claimed too much

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| Running a tester's case again | Two unsigned stations made an area 57.2 Hz, `checked`, against a signed one. | [The first fix](frequency-from-the-wrong-stations.md) heard the signed stations only if every bus was `anchored`, and sounder bounds had made that rare. | They are always heard. | `NoFrequencyIsTrustedAgainstASignedStationsWord` |
| The author of that fix | An area in two cells had the frequency of its smaller part. | Subscribers kept the first of equal status. | Both clients call it `contested` if the parts disagree. A count of stations would have needed a new format. | `test_an_area_is_contested_if_its_two_cells_disagree_on_its_frequency` |
| A model reading the bounds | A tripped line with no meter between two `anchored` buses would have an `anchored` flow. | A flow had its buses' status, though it also rests on the branch being closed. | It is no better than the currents that are read on it. | `Flows.AreNoBetterThanTheCurrentsThatShowTheirBranchClosed` |
| A model testing the clients | An angle between the halves of a split ring of cells spun as `contested`. | The branches of a cell that wasn't asked for counted as doubted. | They join nothing. | `Flows.NoAngleIsGivenAcrossACellWithNoEstimate` |
| The manual | The flow on a bus tie of 0.00001 pu wandered by 2 MVA. | The record has the precision, but decoding rounded it to floats. | The decoder keeps the rest beside each float. | `CompactRecord.MovesNoFlowOnABusTieByOneMva` |

An `unchecked` flow on a line with no meter can still be wrong. Its trip reads like the closed line with that flow more load at one end, and less at the other.

The costs: flows on lines that one unsigned station or none reads are `unchecked`. An angle has no value while a cell between its buses is skipped. One station can get an area's frequency `contested` if it is the area's only one in its cell.
A decoded estimate takes 8 bytes more a bus. Format 1 and protocol 1 have only the floats.
