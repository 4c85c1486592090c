# Late records, late second versions, and skips under strain

**Found by** the history checker on separate machines. A review by reading gave the likely causes. Each was traced in the seeded simulation only: **no run at 11,000 buses has shown that these were the causes there.**

| How it showed | Cause | Fix | Before and after | Test |
|---|---|---|---|---|
| Records after 250 ms at gateways | One subscriber got a skip and all the estimates behind it before the next got the skip | Slot by slot, with a flush between | Order only | `Estimators.EveryoneGetsASkipBeforeAnyoneGetsTheEstimatesThatItHeld` |
| Second versions late as an author freezes | The twin waited 300 ms | 50 ms for a prompt version | 43 late in 20 freezes, then 6 | `Estimators.TheTwinMakesMostSecondVersionsOfAFrozenAuthorInTime` |
| And in calm | An early version held up the one with the last frames, and those waited for a concentrator's next look | None is begun that would run past the cutoff. A concentrator sends at the cutoff. | 13 late, then 4, in about 7,500 with solves of up to 44 ms | `Estimators.AnEarlySecondVersionHoldsUpNoneWithTheLastFrames`, `Feed.SendsALateFrameByTheCutoffOfItsPromptCorrection` |
| Skips as concentrators freeze | A thin slot closed 50 ms before the deadline, however slow the solve | It leaves two and a half solves | 44 skips in 40 runs, then 5 | Still expected to fail |
| Two sites cut apart | The bridge left the relaying to replicas that lacked the value, and told of decisions only by its next heartbeat | It relays to all and tells at once. Demotions are lifted alike on both sides, which has no test. | 30 fetches in 2 s, then none. Skips at the onset: 11 in 40 runs, then 7. | `Estimators.TheZoneThatHearsBothOthersPassesEstimatesOnUnasked` |
| Overload | A replica that had solved nothing for a second took its solves for instant, and began hopeless ones. It also stood in for others at the cost of its own turns. | It halves that time, and a saturated one solves only its own turns | 47 of 120 on time, then 56. Bad seeds: 16 of 30, then 9. | `Overload.SomeTimestampsAreGivenUpAndTheRestAreOnTime` |

**What failed.** Under overload, allowing for the spread of solves in admission brought the count down to 18: replicas gave up so much that they forgot their speed. Choosing relays by who hears the gateway's zone gave 48 fetches, as a site need not name zones.

**Still open.** An author that freezes in the last 50 ms before its proposal is noticed too late. One lane makes all of a replica's prompt versions, so with solves of 44 ms one is still a few milliseconds late now and then. At a cut's onset the third in line asks for frames at about t + 150 ms, and with slow solves can't finish. A holder
that told it of a thin slot at once would gain 40 ms; that was not tried. Under overload most lost timestamps wait behind one job of signatures for a second one.

**A second look at the skips**, in the seeded simulation, with each step of each timestamp logged:

| Fault | What the skipped timestamps show | Tried | Skips in 40 seeds |
|---|---|---|---|
| Two sites cut apart | The two replicas that still hear all begin at t + 145 to 170 ms, and void each other's rounds | Nothing | 9 |
| | | No early promises after the latest close | 4 |
| | | And an overdue replica retries at once | 3 |
| Three concentrators frozen | Three or four thin timestamps close within 40 ms of each other, and queue for the solvers | Nothing; those two changes; and a proposer that closes sooner if nobody hears more | 8; 6; 3 |

None ends the skips, the third gives the cut 5 again, and counts this small move as much with any new deal of the seeds. So none was kept. What should end the second kind is to solve a thin timestamp while it waits, and offer that value if nothing more comes. That was not tried.

**The late records on real programs.** The history checker ran three cells in the storm on six cores, once for each row. No safety rule broke.

| Site | Cores | Late at gateways | Late through the library |
|---|---|---|---|
| 900 buses, 30 frames/s | Shared, and full | 1,689 of 21,219 | 7,753 of 30,150 |
| 600 buses, 10 frames/s | Shared | 8 of 6,306, all as the stations' backlog drained | 45 of 8,800 |
| The same, less one fault | One for the gateways, one for the subscribers, four for the rest | 0 of 5,754 | 0 of 7,620 |

So at this size records were late only where a gateway or subscriber shared its core. That doesn't show the cause at 11,000 buses. In the last run 5 second versions of 2,123 were late, as a frozen estimator and concentrator stopped and woke.
Many estimates were unusable in all three. With three concentrators, one owned and one down, nothing shows which of the other two lies. In calm, one dark bus is over the limit for a cell of 190.

**Cost.** A silent author and its twin may both solve a correction. With solves of over 20 ms a thin estimate comes sooner, and so more often in place of a whole one.
