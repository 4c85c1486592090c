"""A store's disk goes back in time."""

import time

import pytest
from asking import line, promise_estimates_lack, report, running
from harness import wait_for
from http_client import operator_api
from stores.test_unknown_history import snapshot_of


def test_an_estimate_has_the_first_report_or_says_so_after_a_store_goes_back_in_time(lab):
    site = running(lab)
    api, stores = operator_api(site), site.role("store")
    folder = site.data_folder(stores[2])
    wait_for((folder / "switching").exists, "its file of reports")
    snapshot = snapshot_of(site, stores[2])
    site.kill(*stores[3:])
    site.cut(site.role("estimator"), stores)
    time.sleep(4)  # Until those links close, the stores still get through on them.
    report(api, line(1, 2, False))
    site.kill(*stores[:2])
    site.wipe(stores[2])
    snapshot.rename(folder)
    site.start(*stores[2:])
    lab.heal()
    time.sleep(5)
    promise_estimates_lack(
        site, lambda one: "switching" not in one and not one["measurements"] and "no report and no doubt")
    if "switching" in site.feed.next():
        pytest.skip("the report reached the estimators before their links closed")
