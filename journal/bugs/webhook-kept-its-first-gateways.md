# The webhook kept the gateways and revocations of its start

A lead from a model reading the code. `Events` and `Archive` took the gateways' addresses and the revoked serials once, so a webhook that ran for months went on trusting a revoked gateway, and never found a new one, even when its bundle was replaced.

Each request now reads the folder's `gateways.json` again, and keeps what it had if that is half copied. It costs reading one small file. HTTP carries no list of gateways, so a new bundle is still needed.

`test_a_running_follower_takes_up_the_gateways_and_revocations_of_a_new_bundle` fails without the fix.
