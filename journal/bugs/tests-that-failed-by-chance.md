# Three tests could fail by chance, and the network's fuzz targets didn't compile

Written afterwards from the commits. They don't say who found these, or how often each test failed.

| How it showed | Cause | Fix |
|---|---|---|
| `test_a_gateway_that_boots_with_its_clock_ahead_leaves_no_http_stream_silent` was refused on a busy machine | It opened its stream before the gateway was up | It waits for the gateway (4496fa9) |
| `test_frames_that_went_with_three_disks_are_known_to_be_lost` could wait in vain for a fourth copy to go | A slow store gets a stand-in, whose part of a block stays. That is an open bug with a test of its own. | It takes the first window that only three stores hold (85665d3) |
| The tests' bare link could take an estimator that had just started for deaf | Such an estimator asks for the time first, and answers with a graded pong | The link sends and takes those (9dd0f0d) |
| The fuzz targets that link two sockets didn't compile | `net::dial` had come to take a resolved address | They resolve it (578de8a). `make lint` compiles them. |

**Cost.** None to the product.
