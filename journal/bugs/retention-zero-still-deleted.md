# `retention SITE 0` went on deleting estimates

Found by a model testing the operator's tools. After estimates had been given a time of their own, the command that should stop all deletion left that time in force.

The command changed only the times that it was given. With 0 it now ends the others too. Other values still leave them alone, against what the manual seemed to say: following it would have deleted summaries that were to be kept for ever.

`test_a_retention_time_of_zero_stops_the_deletion_of_estimates_too` fails without the fix.
