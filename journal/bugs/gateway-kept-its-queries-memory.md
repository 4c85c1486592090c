# A gateway kept the memory of its queries

**Found by** a model testing limits and growth, which saw 28 MB become 376 MB in half an hour.

**How it showed.** With four queries at a time on 100 buses, a gateway was at 707 MB after 8 s and 969 MB after 48 s, and stayed there when idle.

**Cause.** Not a leak. Its 163 threads have an arena each, and each arena kept up to 16 MB at its top and all the freed pages below.

**Fix.** A gateway's arenas keep 1 MB, and freed pages go back 5 s after the last query. The same run then moved between 402 and 543 MB, and fell to 243 MB. Each figure is from one run.

**Rejected.** Fewer arenas: a query at the lowest priority could then hold a lock that the feed needs.

**Test.** `test_a_gateway_gives_back_the_memory_of_its_queries`.
