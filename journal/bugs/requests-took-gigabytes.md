# Requests within the limits took gigabytes of a gateway

**Found by** a model testing the guards.

**How it showed.** One trend took 1.2 GB. Scans of 15 MB piled up while the stores were down.

**Cause.** Limits counted requests and points, not bytes. A trend was held as sums, as points, as a JSON tree and as text, all at once.

**Fix.** A trend's sums are freed as its points are made, and it is written one series at a time. Large trends share one budget. Waiting requests are charged by their bodies' bytes.

**Cost.** Past either budget the answer is 503. The largest trend's points still take 350 MB.

**Tests.** Those of `tests/lab/operating/test_request_sizes.py` fail without the fix.
