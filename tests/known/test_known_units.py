"""Open bugs that a C++ test shows. Each is named DISABLED_* there: see tests/support/known.hpp."""

import json
import subprocess

import pytest
from lab import built, promise


def unit(lab, folder, name):
    report = lab.folder / "report.json"
    subprocess.run([built(f"{folder}_tests"), "--gtest_also_run_disabled_tests",
                    f"--gtest_filter=*.DISABLED_{name}:*.DISABLED_{name}/*", f"--gtest_output=json:{report}"],
                   timeout=80)
    tests = [one for suite in json.loads(report.read_text())["testsuites"] for one in suite["testsuite"]]
    if tests[0]["result"] == "SKIPPED":
        pytest.skip("no outside data folder")
    for failure in (one for test in tests for one in test.get("failures", [])):
        what, _, trace = failure["failure"].partition("Google Test trace:")
        assert "the promise" in trace, what
        promise(False, what)


def test_no_messages_multiply_on_half_the_cores(lab):
    unit(lab, "world", "OfHalfTheCores")


def test_stores_have_nothing_to_repair_after_a_pause_of_the_concentrators(lab):
    unit(lab, "world", "AsAllConcentratorsPauseTheStoresNeedNoRepair")


def test_no_messages_multiply_while_all_estimators_lack_bandwidth(lab):
    unit(lab, "world", "OfTheEstimatorsBandwidth")


def test_stores_have_nothing_to_repair_after_other_shortages(lab):
    """Few seeds show the last three, so they count as fixed only together with the first."""
    unit(lab, "world", "OfTheConcentratorsBandwidth")
    unit(lab, "world", "OfAThirdOfTheCores")
    unit(lab, "world", "AsAllStoresPause")
    unit(lab, "world", "AsAllEstimatorsPause")


def test_an_old_summary_of_deleted_frames_gives_no_forgery(lab):
    unit(lab, "store", "ThatWereMadeWithoutTheSecretGiveNoForgeryOnceTheirFramesAreDeleted")


def test_a_resent_frame_whose_clock_is_far_ahead_is_read_once(lab):
    unit(lab, "store", "AreReadOnceThoughResentToASpare")


def test_late_frames_make_corrections_under_overload(lab):
    unit(lab, "replica", "StillLetsLateFramesMakeCorrections")


def test_a_station_on_a_thin_link_is_in_the_estimates_as_its_backfill_begins(lab):
    unit(lab, "concentrator", "AStationOnAThinLinkIsInTheEstimatesAsItsBackfillBegins")


def test_a_restart_of_all_stores_compares_no_frames_again(lab):
    unit(lab, "store", "DoesNotCompareStandInsFramesAgainWhenAllRestart")


def test_a_cut_between_two_sites_costs_no_skip(lab):
    unit(lab, "replica", "ACutBetweenTwoZonesCostsNoSkipWithOnePath")


def test_clocks_a_few_seconds_ahead_after_a_power_cut_spoil_no_later_timestamp(lab):
    unit(lab, "world", "ThatAllNodesShareAfterAPowerCutSpoilNoLaterTimestamp")


def test_frames_that_come_just_in_time_are_in_a_version_by_the_deadline(lab):
    unit(lab, "replica", "FramesThatComeJustInTimeAreInAVersionByTheDeadline")


def test_a_tenth_of_the_stations_bound_a_quarter_of_the_buses(lab):
    unit(lab, "estimation", "ATenthOfTheStationsBoundAQuarterOfTheBuses")


def test_a_fifth_of_the_stations_anchor_a_fifth_of_a_small_grid(lab):
    unit(lab, "estimation", "AFifthOfTheStationsAnchorAFifthOfASmallGrid")


def test_errors_within_the_standard_get_no_channel_named(lab):
    unit(lab, "estimation", "NoDrawWithinTheStandardRaisesAFinding")


def test_a_bend_with_no_signed_station_costs_few_honest_channels(lab):
    unit(lab, "estimation", "CostFewHonestChannelsInABendWhereNoStationSigns")


def test_a_concentrators_secret_keeps_no_mac_frame_out(lab):
    unit(lab, "concentrator", "AForgerWithAConcentratorsSecretKeepsNoMacFrameOut")


def test_a_concentrator_cannot_fill_the_stores_with_made_up_frames(lab):
    unit(lab, "store", "AnUnsignedStationsForgeriesTakeLittleMoreRoomThanItsGenuineFrames")
