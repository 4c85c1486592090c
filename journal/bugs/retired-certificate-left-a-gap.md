# Retiring a user's certificate cost its subscribers estimates

**Found by** a model testing the clients. An [earlier fix](clients-skip-what-is-there.md) made the redial immediate, and the case then passed one run in four on crowded cores.

**How it showed.** After `credential renew`, copying the bundle and `credential retire`, that user's running subscribers lacked about 0.3 s of estimates.

**Cause.** A client used a renewed certificate only at its next dial. So both links had the old one, both gateways hung up together, and all the user's subscribers raced their handshakes against the deadline.

**Fix.** Both clients look at the credential four times a second. If no link has the present one, they dial their standby again. At the retirement they then fail over as at any other loss of a gateway.

**Tests.** `Subscription.OneLinkTakesUpARenewedCertificateBeforeTheOldIsRetired` and `test_a_python_subscriber_takes_up_its_renewed_certificate_before_the_old_is_retired` fail without it. `test_retiring_a_users_old_certificate_leaves_no_gap` is now among the timed tests, unchanged.

**What the fix broke.** A model that was set to break it left the file half copied. Python hung up its standby and couldn't dial again. It now goes on with the last credential that it could load, as C++ does
(`test_a_python_subscriber_goes_on_with_its_credential_while_the_file_is_half_copied`, which fails without that).

**Cost.** A file that loads but that the gateways refuse costs the standby at once, where it did so at the next dial. One more handshake for each subscriber and renewal, with no standby for up to 0.2 s. A site with one gateway has no standby, and there the race remains.
