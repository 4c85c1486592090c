"""Open bugs of the console and its incidents."""


from circuit import iso
from http_client import Api
from lab import let_pass, promise


def test_nothing_is_due_from_before_the_site_existed(lab):
    site = lab.wired().begin()
    _, end = let_pass(1)
    due = Api(site).get("completeness", **{"from": iso(end - 3600), "to": iso(end)})["stations"][0]["due"]
    promise(due < 600 * site.rate, f"{due} frames are due from a site that has just been made")
