"""Scan states from files, graded against a truth that an outside power flow has made."""

import numpy as np
import pytest
import scipy.sparse as sp
from harness import meridian
from power_flow import Case
from scan_scene import Scene, at, key_of


@pytest.fixture
def make_scene(tmp_path):
    def make(seed=1, buses=1000):
        meridian("import", "--buses", buses, "--seed", seed, "--out", tmp_path / "grid.m")
        return Scene(tmp_path / "grid.m", tmp_path, seed)

    return make


@pytest.fixture
def scene(make_scene):
    made = make_scene()
    made.read_phasors(30)
    return made


def assert_trusted_buses_stay(result):
    trusted = [row for row in result.estimate if row["status"] in ("anchored", "checked")]
    assert trusted and trusted == [row for row in result.rows if row["status"] in ("anchored", "checked")]
    assert all(row["bound"] == "" for row in result.rows if row["status"] == "telemetered")


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_fifth_of_the_substations_and_gross_errors_give_the_whole_grid(make_scene, seed):
    scene = make_scene(seed)
    scene.read_phasors(30)
    analogs = scene.read_analogs(30, gross_share=0.02, kv_error=0.002)
    result = scene.scan(analogs)
    dark = np.array([row["vm"] == "" for row in result.estimate])
    assert dark.mean() > 0.3 and result.has_value.mean() >= 0.99
    assert result.telemetered[dark & result.has_value].all()
    assert np.mean((result.errors < np.minimum(3 * result.sigmas, 0.01))[result.has_value]) >= 0.99
    planted, named = {key_of(row) for row in analogs if row["planted"]}, result.named("residual")
    assert len(planted & named) > 0.9 * len(planted) and len(named - planted) < 0.1 * len(planted)
    assert_trusted_buses_stay(result)

    states = (scene.folder / "out" / "states.csv").read_text()
    scene.run("estimate", [], scene.folder / "alone", "--steady")
    assert states == (scene.folder / "alone" / "states.csv").read_text(), "analogs entered the estimate"


def test_analogs_that_all_lie_move_no_trusted_bus(scene):
    analogs = [row | {"value": row["value"] * 1.04} for row in scene.read_analogs(30)]
    assert_trusted_buses_stay(scene.scan(analogs))


def test_taps_are_unknowns(make_scene):
    scene = make_scene()
    case = scene.case = Case(scene.grid)
    moved = np.flatnonzero((case.branch[:, 8] != 0) & scene.can_move)
    case.branch[moved, 8] *= 0.96
    scene.truth = case.solve()
    scene.read_phasors(30)
    analogs = scene.read_analogs(30, kv_error=0.002)
    result = scene.scan(analogs)
    behind = np.unique(case.ends[:, moved])
    has_kv = np.isin(case.numbers[behind], [row["bus"] for row in analogs if row["quantity"] == "kv"])
    assert len(behind) > 10 and (result.errors[behind] < 4 * result.sigmas[behind]).all()
    assert result.errors[behind[has_kv]].max() < 0.01 and len(result.named("residual")) <= 2


def test_nothing_is_held_over_or_guessed(scene):
    analogs = scene.read_analogs(30)
    result = scene.scan([row | {"time": at(15)} for row in analogs])
    assert result.rows == result.estimate and result.named("stale") == set(map(key_of, analogs))
    assert scene.scan([row | {"time": at(15)} for row in analogs], "--analog-age", 20).telemetered.any()
    result = scene.scan([row | {"quality": "doubtful"} for row in analogs])
    assert result.rows == result.estimate and result.named("not good") == set(map(key_of, analogs))

    # With no power on their way to a PMU, these buses have no angle, however well they are read.
    ends = scene.case.ends
    dark = np.array([row["vm"] == "" for row in result.estimate])
    injects = (scene.case.bus[:, 2] != 0) | np.isin(np.arange(len(dark)), scene.case.plants)
    cut = np.flatnonzero(dark[ends[0]] != dark[ends[1]])
    rim = set(scene.case.numbers[ends[:, cut]].ravel())
    inner = [row for row in analogs if row["quantity"] == "kv" or
             (row["branch"] - 1 not in cut if row["branch"] else row["bus"] not in rim)]
    result = scene.scan(inner)
    assert result.has_value[dark & injects].mean() < 0.9 and result.named("bus unobservable")
    assert (result.errors < 5 * result.sigmas)[result.has_value].all()


def test_analogs_from_before_a_trip_are_withheld_around_it(make_scene):
    scene = make_scene(buses=2000)
    before = scene.read_analogs(29)
    for second in 26, 27, 28, 29:
        scene.read_phasors(second)
    case, metered = scene.case, [row["branch"] - 1 for row in scene.channels if row["branch"]]
    flows = abs(case.matrices()[1] @ scene.truth) * (case.branch[:, 8] == 0)
    pairs = [sorted(ends) for ends in case.ends.T.tolist()]
    line = max((one for one in metered if pairs.count(pairs[one]) > 1), key=lambda one: flows[one])
    case.branch[line, 10] = 0
    scene.truth = case.solve()
    for second in 29.5, 30:
        scene.read_phasors(second)
    result = scene.scan(before)
    withheld = {int(bus) for _, bus, _ in result.named("before a disturbance")}
    assert set(case.numbers[case.ends[:, line]]) <= withheld
    assert np.mean((result.errors > 5 * result.sigmas)[result.telemetered].tolist() or [0]) < 0.01
    after = [row | {"time": at(29.9)} for row in scene.read_analogs(30)]
    assert scene.scan(before + after).has_value.mean() > 0.99


def unseen_lines(scene):
    """The most loaded lines that no PMU reads, and that lie in a loop."""
    case, metered = scene.case, {row["branch"] - 1 for row in scene.channels if row["branch"]}
    flows = abs(case.matrices()[1] @ scene.truth) * (case.branch[:, 8] == 0)
    for line in np.argsort(-flows * abs(case.branch[:, 3])):
        ends = np.delete(case.ends, line, axis=1)
        links = sp.coo_matrix((np.ones(ends.shape[1]), ends), (len(scene.kv),) * 2)
        if line not in metered and sp.csgraph.connected_components(links, directed=False)[0] == 1:
            yield line


@pytest.mark.parametrize("rank", range(4))
def test_a_line_that_only_the_analogs_show_open_is_open(make_scene, rank):
    scene = make_scene(buses=400)
    line = list(unseen_lines(scene))[rank]
    scene.case.branch[line, 10] = 0
    scene.truth = scene.case.solve()
    scene.read_phasors(30)
    analogs = scene.read_analogs(30, kv_error=0.002)
    result = scene.scan(analogs)
    assert result.has_value.mean() > 0.99 and (result.errors < 5 * result.sigmas)[result.telemetered].all()
    assert {branch for _, _, branch in result.named("branch open")} == {str(line + 1)}
    done = scene.run("case", analogs, scene.folder / "case.m", "--steady")
    assert "to be open" in done.stdout and Case(scene.folder / "case.m").branch[line, 10] == 0


@pytest.mark.parametrize("ends", [1, 2])
def test_meters_that_are_stuck_at_nought_open_no_line(make_scene, ends):
    scene = make_scene(buses=400)
    scene.read_phasors(30)
    analogs = scene.read_analogs(30, kv_error=0.002)
    line = next(unseen_lines(scene))
    stuck = [row for row in analogs if row["branch"] == line + 1][:2 * ends]
    for row in stuck:
        row["value"] = 0
    result = scene.scan(analogs)
    assert len(stuck) == 2 * ends and not result.named("branch open")
    assert (result.errors < 5 * result.sigmas)[result.telemetered].all()


@pytest.mark.parametrize("ending", ["m", "raw", "zip"])
def test_a_case_of_the_scan_state_solves_to_it(scene, ending):
    analogs = scene.read_analogs(30, kv_error=0.002)
    result, file = scene.scan(analogs), scene.folder / f"case.{ending}"
    done = scene.run("case", analogs, file, "--steady")
    assert done.returncode == (0 if result.has_value.all() else 3), done.stderr
    meridian("import", file, "--out", scene.folder / "again.m")
    case = Case(scene.folder / "again.m")
    assert case.live.sum() == result.has_value.sum()
    assert np.nanmin(abs(case.solve()[case.live, None] - result.voltages), axis=1).max() < 1e-6
    if ending == "m":
        flows, true = (one.matrices()[1] @ v for one, v in ((case, case.voltages), (scene.case, scene.truth)))
        assert np.percentile(abs(flows - true) / (0.05 * abs(true) + 0.05), 99) < 1


@pytest.mark.parametrize("cell, cause", [
    ({"quantity": "amps"}, "mw, mvar or kv"), ({"bus": 99999}, "99999"), ({"sigma": 0}, "more than 0"),
    ({"branch": 99999, "quantity": "mw"}, "branch"), ({"time": "noon"}, "time"),
    ({"value": "high"}, "value")])
def test_a_bad_row_is_refused_by_its_line(make_scene, cell, cause):
    scene = make_scene(buses=200)
    scene.read_phasors(30)
    first, second, *rest = scene.read_analogs(30)
    done = scene.run("estimate", [first, second | cell, *rest], scene.folder / "out")
    assert done.returncode == 1 and "analogs.csv:3: " in done.stderr and cause in done.stderr.splitlines()[-1]
