# A port that a test had chosen was taken before its program listened

**Found by** a model that ran the lab's tests on two crowded cores.

**How it showed.** `test_a_partner_whose_certificate_was_deleted_is_refused` waited a minute for its stream. `forward` had exited: it couldn't listen on port 44920.

**Cause.** The test had asked the kernel for a port, and let it go. The kernel gives outgoing connections their ports from the same range. We didn't see which socket had this one. The tests of `output`, of STTP's partners and of Prometheus chose theirs likewise, and so did every browser's driver.

**Fix.** All take a port from 10,000 upward, where each test process has fifty of its own. The tests of `output` also gave it just 2 s to listen, and now wait until it says so.

**Cost.** None to the product.
