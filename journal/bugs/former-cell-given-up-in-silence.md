# A former cell's corrections were missed with no notice

**Found by** a model testing the core.

**How it showed.** The gateways were cut from a cell for 28 s, and a new cut moved a subscriber's bus out of it. The subscriber kept outdated versions of about 90 timestamps, and was told nothing.

**Cause.** A gateway learns what it missed only when its links return. Clients stop asking for a former cell after 15 s, relays after 16 s, and HTTP streams after 20 s.

**Fix.** If the former cell is out of reach 12 s after the buses left it, the subscriber gets a notice with a count of 1. For an HTTP stream that is after 16 s. If it is in reach, the exact notice has come in time.

**Test.** `Recut.OneIsToldIfItsFormerCellStaysOutOfReachUntilItsCorrectionsAreOver`, in both protocols and across a resume. It fails without the fix. The HTTP streams' part has no test in the suite, as that takes 20 s.

**Cost.** The notice also comes if that cell was dead, and made no correction. A gateway can't tell that from a cut.
