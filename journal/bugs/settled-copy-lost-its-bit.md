# The copy that was settled for lost its breaker bit

Found by a model testing a running site. One path's copy of a frame had a false voltage and a closed bit. The neighbours settled for the honest copy, but its
open bit was dropped and not named, and the bus behind the breaker was `unchecked` and 0.13 pu off.

Bits that differed between copies were wiped as the frames came in, before anything had chosen between them. A rival copy now carries its own, and the
intake takes the bits with the values. They are unknown only if neither copy is used.

`Triangle.TheCopyThatIsSettledForBringsItsOwnBits` fails when the intake wipes them. It costs nothing.
