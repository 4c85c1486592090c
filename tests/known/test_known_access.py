"""Open bugs in who is served."""

import time

from harness import wait_for
from http_client import Api, operator_token
from lab import promise


def test_a_gateway_that_is_cut_off_serves_no_removed_user(lab):
    site = lab.wired().begin()
    token = operator_token(site)
    api, other = (Api(site, gateway, token) for gateway in site.role("gateway"))
    assert api.open("model").status == other.open("model").status == 200
    site.cut(["gateway-1"], site.nodes.keys() - {"gateway-1"})
    site.spawn("user remove", "tester")
    wait_for(lambda: other.open("session").status == 401, "the other gateway to know of the removal")
    time.sleep(2)
    promise(api.open("model").status != 200, "2 s after the removal it gives them the model")
