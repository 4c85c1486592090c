# Frames that came just after a cut had healed made no correction

**Found by** an existing simulation, `Estimators.WhatThreeMadeWithFewConcentratorsIsCorrectedWhenTheCutHeals`, once an unrelated change had shifted its timing. It then failed on two seeds in nine.

**Cause.** A concentrator sends late frames to the estimators that had that turn, and forgets that with the link. The author asked for the timestamp again, but stations resent their frames a moment later.

**Fix.** To ask for a timestamp again counts as having had its turn.

**Wrong guess.** That the frames had missed the limit of 10 s. They came after six.

**Cost.** An estimator may get a few late frames that it has no use for.
