# A subscriber was told of more missed corrections than it lacked in the end

**Found by** a model testing the core.

**How it showed.** With stations 0.7 s and 8 s late, and the gateways down for 5 s, a subscriber was told of 168 and finally lacked 103 newest versions. The manual called the count a lower bound.

**Cause.** A loss is told at once. A later frame then makes a later version, which is delivered.

**Not changed**, as the count was true when it was given. Two histories are the same until then, and only in one does a frame come 8 s late. A count that is right in both would have to wait 10 s, and the subscriber would act on the older version unwarned meanwhile.
The manual claimed more than that, and now says what is counted.
