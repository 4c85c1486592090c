# Frames of a configuration that a reader never saw were exported as good

**Found by** a model testing the clients and connectors, in four forms.

| How it showed | Cause | Fix |
|---|---|---|
| A pushing device changed its scale and then its size, both announced. The 42 frames between were 50% wrong. | They went on under the old configuration, and a second copy was to make the conflict. None fitted. | They go on as guesses. |
| A reader with no configuration of that size held frames across a change of scale. The 40 before it were 100% wrong. | A jump was a sign only if both configurations fitted. | It is one for a lone device too, and with a rise of bit 10, or a change count that has moved twice. |
| A scale was changed and put back, or the size changed next, with no frame held. 42 frames were 50% wrong. | Only held frames were searched for an undoing. | A PMU whose count has moved twice, and whose data jumped, has its unconfirmed frames retracted. |
| A device gave its new configuration half a second before it switched. Those 4 to 6 frames were 100% wrong. | Only the first frame after the configuration was looked at. | The former configuration is kept while bit 10 is up. If the data go over as it falls, the frames since are retracted. |

**Rejected.** Marking at every jump, or retracting a whole stream: somewhere in a large PDC's stream the grid often jumps, so adding one PMU would mark a minute of all its stations.

**What is left.** A PDC's change that only a jump shows, before the reader's first configuration of that size: `DISABLED_APdcsUnannouncedChangeBeforeItsFirstConfigurationIsMarked`. An unseen configuration with no jump, or of a device that doesn't count its changes, leaves what the grid could have made.

**Tests.** `FramesHeldBetweenAChangeOfScaleAndOneOfSizeAreMarked` and the three enabled ones after it in `tests/devices/session_test.cpp`, each seen to fail without its fix. The tester's cases passed afterwards.

**Cost.** All of such a PMU's frames since its last configuration are marked, the good ones too. So are a lone device's held frames from before a real event, and held frames of an old size.

## Good frames that this fix marked

**Found by** a model testing the fix.

| How it showed | Cause | Fix |
|---|---|---|
| A device that keeps bit 10 up was edited again after 25 s. 247 frames were conflicts, though answers had confirmed 200. | The former configuration was kept though the data had gone over already. | It isn't kept if the new one undoes the jump at the first held frame. |
| A lone PMU gained a phasor, and an event marked the 100 held frames before it. | Any jump of a lone device was a sign. | Not if its count has moved by exactly 1. |
| An event, then a restart with the count back at 0, retracted all 100 frames since the last configuration. | A count that fell was taken for thousands of changes. | Only the frames from the first jump on are retracted. |

**Rejected.** Taking a fallen count for no change: an edit that a restart undoes leaves the same frames and configurations, and would be exported as good. So the event's own frames stay marked: `DISABLED_AnEventBeforeADevicesRestartIsNotMarked`.

**Tests.** `AnswersConfirmFramesWhileBit10IsUpOnceTheDataHaveShownTheChange`, `AJumpAmongHeldFramesIsTheGridsIfTheResizedDeviceCountsOneChange` and `AChangeCountThatStartsAgainRetractsOnlyTheFramesSinceAJump`, each seen to fail without its fix.

**Undone.** Taking a count that had moved by exactly 1 for proof of one change was wrong. A model testing it had a device restart at count 0 with a new size, and then edited its scale: 40 frames were exported twice too large, unmarked.
That is worse than marking good frames before an event, so the rule is gone, and that cost is a known issue.
