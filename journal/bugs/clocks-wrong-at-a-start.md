# Clocks that were wrong at a start were believed

**Found by** models testing the core, and by the developer who fixed the same for running estimators.

**How it showed.** Three estimators restarted with clocks 20 s ahead. The feed followed them, and went back in time when they were put right. Five that restarted on empty disks with clocks 8 s back voted again on
published timestamps, and versions had two contents.

**Cause.** A start had nothing to count on from, so it told its machine's clock, and three such clocks were a majority. The fence set its floor by that majority at once.

**Fix.** A start's time is tentative, and its answers say so. It inherits the time from any node that still knows it. Gateways and running estimators ignore tentative clocks. The fence sets no floor by the clock until
the stations, or three clocks that the stations don't contradict, bear the time out. It dates that floor from when the replicas answered, so the wait passes within the 4 s that a start sat out already. A replica's
horizon and floor never go by a majority that is over half a second ahead of its own time. The Spin model has no clocks, and is unchanged.

**Considered and dropped.**

- Concentrators that ignore tentative clocks too. If they remember a wrong time, the stations can then never be compared with the right one. They follow, and a start hears their time before it tells its own.
- A floor from the stores' last estimate. One false estimate of the future would stop the site for good.
- Waiting for the stations always. A new site has none, and must become ready.
- Taking late stations for a contradiction. A site whose links are slower than W would never start.

**Tests.** `FalseClocks.ThatMostEstimatorsStartWithGiveWayToTheTimeOfTheRunningNodes`, `FalseClocks.AfterAPowerCutMakeEstimatorsWaitUntilTheStationsAgree`, `Estimators.LostDisksAndClocksSteppedBackLetNoReplicaVoteTwice`, and on real processes
`test_estimators_that_start_with_their_clocks_ahead_never_take_the_feed_back_in_time`.

**Cost.** When most estimators start together, they wait for a concentrator. If over nine tenths of the stations have wrong clocks then, there are no estimates, where there were dark ones. One new message between hosts.

Clocks that are under 10 s ahead look like slow links to the stations. So both client libraries now wait out a step back of up to 12 s, and are silent meanwhile (`Subscription.WaitsOutASmallStepBack`).

**What the first fix broke.** A model that was set to break it found three things.

| How it showed | Cause | Fix | Test in `FalseClocks` |
|---|---|---|---|
| With no stations yet, restarted estimators ignored the repair of their clocks, and the feed went back when the stations began | They inherited a time that was merely unopposed, and then held to it | Answers have four grades, and only a time that stations bore out is inherited | `ThatNoStationHasBorneOutAreNotInherited` |
| With frames 300 ms late, a right clock was never believed | Delay hides some of the stations' lead | Any clock ahead that they are nearer to is believed | `AStepThatSlowStationsMakeTooIsFollowed` |
| A gateway with a right clock stayed shut, and one that shared the wrong clock skipped the future | It went by whether the estimators differed from it | It goes by whether the stations are against that time | `AfterAPowerCutShutOnlyTheGatewaysThatShareThem` |

Another model then found that a relay still opened on the contradicted time, since the stores never passed on that it was opposed. They do now (`ClusterClock.ARelayDoubtsATimeThatItSharesWhileTheEstimatorsFindItOpposed`, which fails without that).

**Still open.** See [the other machines' clocks](other-machines-clocks-unasked.md).
