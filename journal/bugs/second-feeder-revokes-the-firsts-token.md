# A second `meridian scada` on a trial site revokes the first one's token

**Found by** a model testing devices and connectors.

**How it showed.** Two feeders with no `MERIDIAN_TOKEN` read two servers on port 2404. The first one's reports were refused from then on, which only its log said. A line that it had opened stayed closed, and the feed counted as fresh. With different ports, both worked.

**Cause.** `access_to` in `scada_command.cpp` names the token after the server's port alone, and replaces any token of that name.

**Still open.** No fix was tried.

**Test.** `test_a_second_feeder_on_a_trial_site_leaves_the_first_its_token` is expected to fail.
