# `trend` dropped a frequency's sign, and a new bus's history was refused

**Found by** a model testing the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A device that sends its frequency as a deviation, -0.02, had a trend of +0.02. | A frequency was summed as a phasor's size. | It is summed as a number. | `test_a_trend_keeps_the_sign_of_a_frequency` |
| `history --buses` and `/estimates` refused a span in which the bus was added. | The first asked every model of the span for the bus, and the second only the first. | Both take a filter that fits any model of the span. Asking only its two ends missed a bus that came and went. | `test_a_buss_history_is_read_over_the_time_when_it_was_added` |

Both tests fail without the fixes, which cost nothing.
