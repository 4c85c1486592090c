# A report of one breaker erased another's, and corrected names put one in doubt

Both were found by a model testing the fix in `reports-and-orders-moved-with-a-model.md`.

**The erased report.** A model exchanged two bays' node numbers. X's report rightly followed X, until Y was reported under X's former key. The stores keep one report for each key, so X closed in every estimate. A report that arrived after the activation, but was dated before it, was read by the old model, and so moved the other breaker.

A gateway now looks at what its reports would displace, and saves that with them, under its new key. Such reports must be dated in the new model's time. Dating them all at the activation would let a late copy undo a later report, so earlier times are squeezed, in their order, into the model's first 0.1 s. Keys that never change would need no dates moved, but every writer would have to unpack every model.

It costs those points' source times in `/topology`. Their order is kept to 1 ms for recent times, and to 1.4 s an hour before the activation. On a site that has changed its model, a gateway's first report waits until it has read three stores, and gets 503 if that takes 2 s.

**The corrected names.** `Succession` took a name at another number for a renumbered bus. It now counts that bus's branches, by impedance and far end. If more of them stay with the number than go with the name, the name was only corrected. A tie still counts as a renumbering.

`test_a_report_under_a_breakers_former_numbers_leaves_its_report_alone` and `test_a_report_outlasts_a_model_that_only_exchanges_two_buses_names` fail without the fixes.
