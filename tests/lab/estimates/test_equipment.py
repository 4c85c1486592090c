"""What loads may draw and how taps may move, whatever one hour's case shows."""

import re
from dataclasses import replace

import pytest
from asking import promise_estimates_lack, running
from circuit import LINE, Circuit, edit_branches, error_of, estimate, is_misleading, polar, tripped
from harness import meridian, read_rows, write_rows
from lab import bus_of, following
from substations import Cgmes, Substations


def spur(kind=Circuit, far_load=80 + 10j):
    return kind({(1, 2): LINE, (2, 3): LINE}, {2: 90 + 10j, 3: far_load}, {1: 1.03})


def findings(lab, tables, readings):
    return estimate(lab.folder, tables, [readings] * 20)[-1][1]


def add_feeder(lab, bus, equipment):
    rows = [row | {"equipment": ""} for row in read_rows(lab.folder / "channels.csv")]
    feeder = {"station": bus, "channel": "F", "kind": "I", "bus": bus, "equipment": equipment}
    write_rows(lab.folder / "channels.csv", [*rows, rows[0] | feeder])


def test_a_load_that_is_idle_in_the_case_may_draw_like_the_others(lab):
    case = Cgmes(spur(far_load=0j)).write(lab.folder / "model")
    assert not findings(lab, ["--grid", case, *named_tables(lab)], spur().snapshot())


def named_tables(lab):
    tables = spur().write(lab.folder)[2:]
    write_rows(lab.folder / "channels.csv",
               [row | {end: f"Bus {row[end]}" for end in ("bus", "to_bus") if row[end]}
                for row in read_rows(lab.folder / "channels.csv")])
    return tables


def test_an_unsolved_sv_file_erases_no_load(lab):
    export = Cgmes(spur())
    export.profiles["SV"] = re.sub(r">[-\d.e]+<", ">0<", export.profiles["SV"])
    export.add("SV", "SvPowerFlow", "flow", Terminal="#load3t1", p=0, q=0)
    meridian("import", export.write(lab.folder / "model"), "--out", lab.folder / "out.m")
    assert f"\t{80 * abs(spur().voltage[3]) ** 2:.6f}"[:-2] in (lab.folder / "out.m").read_text()


def test_a_model_without_loads_has_no_limits(lab):
    export = Cgmes(spur())
    del export.profiles["SSH"], export.profiles["SV"]
    tables = ["--grid", export.write(lab.folder / "model"), *named_tables(lab)]
    write_rows(lab.folder / "stations.csv", [{"station": bus, "signed": int(bus == 1)} for bus in (1, 2, 3)])
    forged = replace(spur(), loads={}).snapshot()
    del forged[1, "I2"]
    states, _ = estimate(lab.folder, tables, [forged] * 20)[-1]
    furthest = max(float(state["loose_bound"] or 0) for state in states.values())
    assert furthest > abs(spur().voltage[3] - 1.03)


@pytest.mark.parametrize("through", ["import", "site", "a case without the mark"])
def test_a_generators_feeder_leaves_an_idle_load_at_its_bus(lab, through):
    case = replace(spur(Substations), loads=spur().loads | {1: 0j})
    grid = replace(spur(), loads={1: 9 + 0j, 2: 5 + 0j, 3: 5 + 0j})
    tables = grid.write(lab.folder)
    (lab.folder / "grid.raw").write_text(case.raw(with_substations=False))
    meridian("import", lab.folder / "grid.raw", "--out", lab.folder / "grid.m")
    if through == "site":
        meridian("init", lab.folder / "own", *tables)
        (lab.folder / "grid.m").write_text((lab.folder / "own/grid.m").read_text())
    if through == "a case without the mark":
        (lab.folder / "grid.m").write_text((lab.folder / "grid.m").read_text().split("mpc.bus_details")[0])
    add_feeder(lab, 1, "generator")
    into_unit = -grid.current(1, 2) - 0.09 * grid.voltage[1]
    assert not findings(lab, tables, grid.snapshot() | {(1, "F"): into_unit})


def test_a_limit_follows_its_load_to_a_feeder(lab):
    tables, grown = spur().write(lab.folder), spur(far_load=250 + 30j)
    add_feeder(lab, 3, "load")
    (lab.folder / "limits.csv").write_text("bus,p_min,p_max,q_min,q_max\n3,-300,-50,-100,100\n")
    readings = grown.snapshot() | {(3, "F"): -grown.current(3, 2)}
    assert not findings(lab, [*tables, "--limits", lab.folder / "limits.csv"], readings)


def with_plant_behind_a_transformer(lab, grid, kv):
    case = re.sub(r"(?m)^(3 \d .*) 230 ", rf"\1 {kv} ", grid.case())
    case = case.replace("];\nmpc.branch", "3 0 0 9 -9 1 100 0 90 0;\n];\nmpc.branch")
    tables = grid.write(lab.folder, case=case)
    edit_branches(lab.folder / "grid.m", lambda rows: [rows[0], [*rows[1][:8], "1", *rows[1][9:]]])
    return tables


@pytest.mark.parametrize("kv, load", [(13.8, 60 + 9j), (33, -60 + 0j)])
def test_a_tap_beside_a_plant_may_move(lab, kv, load):
    grid = replace(spur(far_load=load), meters={2: [1, 3]}, signed=(2,))
    tables = with_plant_behind_a_transformer(lab, grid, kv)
    states, _ = estimate(lab.folder, tables, [grid.snapshot()] * 20)[-1]
    ratio = 0.95
    behind = grid.voltage[2] / ratio - LINE * ratio * grid.current(2, 3)
    assert states[2]["status"] == "anchored"
    assert not is_misleading(states[3], behind)


@pytest.mark.parametrize("is_stated_fixed", [False, True])
def test_no_bound_takes_a_step_up_as_fixed_unless_that_is_stated(lab, is_stated_fixed):
    grid = replace(spur(far_load=-60 + 0j), meters={2: [1, 3]}, signed=(2,))
    tables = with_plant_behind_a_transformer(lab, grid, 13.8)
    if is_stated_fixed:
        (lab.folder / "ranges.csv").write_text("bus,to_bus,tap_min,tap_max\n2,3,fixed,\n")
        tables += "--ranges", lab.folder / "ranges.csv"
    state = estimate(lab.folder, tables, [grid.snapshot()] * 80)[-1][0][3]
    ratio = 1 if is_stated_fixed else 0.88
    behind = grid.voltage[2] / ratio - LINE * ratio * grid.current(2, 3)
    assert error_of(state, behind) < float(state["bound"] or state["loose_bound"])
    assert (state["status"] == "anchored") == is_stated_fixed


def test_a_load_of_0_mw_beside_a_small_generator_may_start(lab):
    case = Circuit({(1, 2): 10 * LINE}, {1: 50 + 5j}, {1: 1.03}, {1: [], 2: []}, signed=(1,))
    text = case.case().replace("];\nmpc.branch", "2 0 0 1 -1 1 100 0 2 0;\n];\nmpc.branch")
    # The unsigned station hides the load.
    state = estimate(lab.folder, case.write(lab.folder, case=text), [case.snapshot()] * 20)[-1][0][2]
    assert error_of(state, replace(case, loads={2: 9 + 3j}).voltage[2]) < float(state["loose_bound"])


def test_a_generators_feeder_leaves_a_fixed_step_up_fixed(lab):
    grid = replace(spur(far_load=0j), plants={1: 1.03, 3: 1.03}, meters={3: [2]}, signed=(3,))
    tables = with_plant_behind_a_transformer(lab, grid, 13.8)
    add_feeder(lab, 3, "generator")
    (lab.folder / "ranges.csv").write_text("bus,to_bus,tap_min,tap_max\n2,3,fixed,\n")
    tables += "--ranges", lab.folder / "ranges.csv"
    states, _ = estimate(lab.folder, tables, [grid.snapshot() | {(3, "F"): -grid.current(3, 2)}] * 20)[-1]
    assert float(states[2]["sigma"]) < 0.01


def test_an_exports_tables_outlast_its_case(lab):
    grid = Substations({(1, 2): LINE, (2, 3): LINE, (3, 4): LINE}, {4: 50 + 9j}, {1: 1.03})
    (lab.folder / "ems.raw").write_text(grid.raw(with_substations=False))
    (lab.folder / "ems_places.csv").write_text("bus,substation,latitude,longitude\n1,A,59,18\n2,A,59,18\n")
    (lab.folder / "limits.csv").write_text("bus,p_min,p_max,q_min,q_max\n2,0,0,0,0\n4,-200,,,\n")
    (lab.folder / "ranges.csv").write_text(
        "bus,to_bus,tap_min,tap_max,shift_min,shift_max,shunt_min,shunt_max\n"
        "1,2,0.9,1.1,-20,20,,\n2,3,fixed,,,,,\n4,,,,,,-30,45.5\n")
    site = lab.simulated("--grid", lab.folder / "ems.raw", "--limits", lab.folder / "limits.csv",
                         "--ranges", lab.folder / "ranges.csv")
    name = site.run("model export", folder := lab.folder / "next").stdout.split()[3]
    assert name in site.run("model diff", folder).stdout
    (folder / "grid.m").unlink()
    (folder / "grid.raw").write_text(grid.raw(with_substations=False))
    assert name in site.run("model diff", folder).stdout

    # What the next file knows better holds: bus 2 has gained a load, and bus 4 has gone.
    later = Substations({(1, 2): LINE, (2, 3): LINE}, {2: 20 + 2j}, {1: 1.03})
    tables = Circuit.write(later, lab.folder / "later")[2:]
    (folder / "grid.raw").write_text(later.raw(with_substations=False))
    write_rows(folder / "limits.csv", [row for row in read_rows(folder / "limits.csv") if row["bus"] == "2"])
    tables += ["--grid", folder / "grid.raw", "--limits", folder / "limits.csv",
               "--ranges", folder / "ranges.csv"]
    assert not findings(lab, tables, later.snapshot())


def test_a_carried_range_does_not_narrow_the_cases_own(lab):
    case = lab.folder / "grid.m"
    case.write_text(spur().case() + "mpc.shunt_ranges = [2 0 80];\n")
    for carried, wanted in ("yes", "2\t-10\t80"), ("", "2\t-10\t40"):
        (lab.folder / "ranges.csv").write_text(f"bus,shunt_min,shunt_max,carried\n2,-10,40,{carried}\n")
        meridian("import", case, "--ranges", lab.folder / "ranges.csv",
                 "--out", lab.folder / f"out{carried}.m")
        assert wanted in (lab.folder / f"out{carried}.m").read_text()


def test_a_bus_with_a_battery_is_not_called_dead(lab):
    grid = Circuit({(1, 2): LINE, (1, 3): LINE}, {2: 60 + 10j, 3: 10 + 2j}, {1: 1.03}, {1: [2, 3]},
                   signed=(1,), breakers=((1, 3),))
    charged = replace(grid, plants={1: 1.03, 3: polar(1.03, 0.8)})
    write_rows(lab.folder / "limits.csv",
               [{"bus": 3, "p_min": -120, "p_max": 100, "q_min": -60, "q_max": 60}])
    site = running(lab, charged, "--limits", lab.folder / "limits.csv", case=grid.case())
    following(site.feed, 2)
    site.become(tripped(charged, (1, 3)))
    promise_estimates_lack(site, lambda one: bus_of(one, 3).get("dead") and bus_of(one, 3))
