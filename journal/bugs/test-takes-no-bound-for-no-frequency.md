# A test took a missing bound for a missing frequency

**Who found it.** A model that ran the tests of `output` on a crowded machine.

**How it showed.** `test_tshark_reads_chosen_buses_and_sees_what_is_invalid` once counted no frequency in 20 valid frames.

**Cause.** It looked for "nan" in a bus's whole block, which ends with the bound. It chooses a bus that is `anchored` in one early estimate. If that bus is only `checked` later, it rightly has no bound.

**Fix.** The test looks at the frequency alone. It now also requires a bound exactly where the bus is `anchored`. The program is unchanged.
