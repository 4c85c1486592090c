# A failed refresh of the metadata ended a healthy STTP subscription

**Who found it.** A model testing the connectors, as a lead.

**How it showed.** A publisher announced a change, and refused its metadata for a while. All its values of that time were lost.

**Cause.** Any refusal closed the connection, and a new one needs the metadata before it can subscribe.

**Fix.** A reader that has a subscription keeps it, and asks again every 2 s. Its frames count as read under outdated metadata meanwhile.

**A mistake.** A model that tested this had a publisher refuse only open connections. Devices whose values jumped then stayed out of the estimates for good. The reader now also asks over a second connection. `test_metadata_that_only_a_new_connection_gets_is_fetched_beside_the_subscription` shows it. While a publisher refuses both, such devices stay out.

**Test.** `test_a_failed_refresh_of_the_metadata_loses_no_frame_and_is_tried_again`.
