# A long pause lost a published estimate, and `history` exited with 0

A tester suspended three estimators for over 16 s, when their votes had reached a gateway but not each other.

An undecided vote got its gap only at its second review. On waking, the floor rose and the voter erased the vote before that. Now the voter reports each undecided vote that it erases, and the saver records the gap. The estimate is still not saved, but its timestamp reads as unknown. Three denials withdraw the gap as usual.

`History.MarksAVersionWhoseVotersStoodStillUntilVotingHadClosed` shows it. Its first form lost nothing, as the simulated links delivered the votes after the pause.
