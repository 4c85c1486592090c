# A trip after a short circuit was missed for good

Found by a model testing the estimate. On case300, a line with one meter faulted for four frames and tripped. Its far bus stayed `unchecked` and 0.44 pu off, with nothing named. That happened in 4 of 91 such trips.

A flow that falls to nothing is a trip, unless it was swinging through zero. Any current under 0.7 of its recent average was taken for such a swing. A fault can lower the current at a meter that far, and the flow then
never counted as carried again.

Now a flow is fading only if it is also under 0.1 pu, and under 0.7 of its last reading. So a fault's first frame leaves a larger flow carried, and its second any flow that can be told from none.
A flow under 0.1 pu that a solver sees in only one frame of the fault can still be missed, like the other nearly idle spurs among the known issues.

The cost: a swing that goes from over 0.1 pu to within the noise of zero between two solves is taken for a trip, until the flow is back.

`test_a_trip_after_a_short_circuit_leaves_no_trusted_bus_wrong` fails without the fix. The tester's script found no wrong bus in those 91 trips, nor in 84 on a new seed and 67 on case118.
