# `retention SITE 0` went on deleting estimates

Found by a model testing the operator's tools. After estimates had been given a time of their own, the command that should stop all deletion left that time in force.

The command changed only the times that it was given. With 0 it now ends the others too. Other values still leave them alone, against what the manual seemed to say: following it would have deleted summaries that were to be kept for ever.

`test_a_retention_time_of_zero_stops_the_deletion_of_estimates_too` fails without the fix.

A later tester found a trap in that fix: `retention 0` and then `retention 20` deleted at 20 s the summaries that had been given ten years. So 0 now sets a kind's own time to for ever, in place of dropping it. The same test shows it.
