# Setting readings aside made buses more trusted

**Found by** models testing the estimate.

**How it showed.** A signed voltage that read 10% low was `anchored` again once its opponents were in quarantine. Taps that moved together outvoted a true voltage. Two replayed stations among gaps stayed `checked`, up to 0.32 pu off.

**Cause.** Quarantine removed the failing test. Weak rows counted as independent evidence. Only accused stations, or the loss of a third of the channels, made `checked` need a tie to an anchor.

**Fix.** A disputed signed reading's only opponents stay out of quarantine, and if they spoke through a zero injection its bound covers any voltage. A bus that only weak rows determine has one tap's sigma, and a voltage that taps in step explain is not excluded. `checked` needs the tie whenever anything is missing or named.

**Test.** The last three of `PartialEvidence`, and `CheckedStatus.BehindGapsItTakesATieToASignedStation`.

**Cost.** Of 11,000 generated buses, `checked` ones fell from 5,836 to 5,803 in calm, and from 4,756 to 4,472 in the storm's third second, before its attacks begin. That is one seed.

**What failed.** Widening the bound of every disputed bus that no other station sees also hit small unreported splits.

Clearing the true voltage was not enough either: four weak rows still pulled its bus 0.014 pu off, and got honest stations flagged. So tap changers at one bus, with sensors behind them, now weigh as one. At first that took three banks, because with two a pair of swapped signed currents got seven other stations named in an existing test.

That threshold hid another fault, and is gone. The swapped currents backed each other, so the honest current at the line's other end scored highest and went out first, and then a zero injection. A signed current that is already in doubt, and fails the same test, now goes out first.
The benchmark's own solver had never been given that weight, which showed once it applied to more taps.
