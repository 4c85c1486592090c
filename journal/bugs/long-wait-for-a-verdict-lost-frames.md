# Frames that had waited over ten minutes for a verdict on their time were dropped

**Who found it.** A model fixing [`roster salvage`](salvage-hid-refused-frames.md), by reading.

**How it showed.** In a simulated region, a concentrator's clock was an hour behind for 15 minutes, and no estimator answered. Once its clock was right, it dropped 11,304 of the 54,000 frames that it had kept. It wasn't tried on processes.

**Cause.** A station pays for each such frame from an allowance of ten minutes' worth. It paid as the frame went into the spool, and again as it came out. They come out all at once.

**Fix.** A frame out of the spool isn't paid for again.

**Test.** `NoneIsLostAfterAQuarterOfAnHoursWaitForAVerdict`.
