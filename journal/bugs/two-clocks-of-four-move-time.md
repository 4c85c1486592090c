# Two wrong clocks of four moved the cluster's time

**Found by** a model testing the core.

**How it showed.** Four estimators came up first: two an hour ahead, one 5 ms ahead and one exact. The exact one took the false hour, and estimates stopped after all clocks were right.

**Cause.** Three clocks were provably ahead, so it took their median, and of four values that was the later of the middle two.

**Fix.** It goes only as far as a majority does: the third highest if they are ahead, the third lowest if behind. With five that is the median, as before.

**Test.** `ClusterClock.GoesOnlyAsFarAsThreeOfFourDo`.

**Cost.** None.
