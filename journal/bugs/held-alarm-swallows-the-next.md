# An alarm that was held back swallows the next (open)

**Found by** a model testing the fix for an alarm that was lost in one gateway's quick restart.

**How it showed.** Both gateways were briefly away during a sag, and one restarted. The alarm was raised late, stayed open while the bus was back inside, and took in the next sag. That happened in 5 runs of 6, and in none of 5 with an earlier program, which joined some other alarms.

**Cause.** It isn't established. The suspect is that fix, in `take_up_others_work`, which now takes up older notes before newer ones.

**Why that fix stays.** Without it, one fault loses an alarm altogether. This takes two, and an alarm of that limit is open throughout. There is no test yet.
