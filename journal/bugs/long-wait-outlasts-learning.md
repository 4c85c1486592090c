# With a long wait, `forward` could open before it knew its stations' signals

**Who found it.** A model that ran the tests of STTP.

**How it showed.** On a crowded machine, `test_a_subscriber_gets_what_the_site_has_whatever_its_neighbours_do` once got a signal that its metadata lacked.

**Cause.** A stream opens with its first row after 3 s, unless it has heard all stations sooner. With a wait of 5 s, that row is from before all links were up. The other stations then joined just as the first subscribers had read the metadata. The publisher announces that, as STTP asks, but the test's subscriber reads the metadata only once.

**Fix.** The wait is added to those 3 s.

**Cost.** With a silent station, the stream opens later by its wait.

**Test.** `test_a_stream_with_a_long_wait_opens_with_all_its_stations`.
