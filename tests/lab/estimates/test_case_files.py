"""Users' files as other programs write them, and the engineer's tools."""

import re
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from circuit import LINE, Circuit, chain, estimate, polar
from harness import meridian, read_rows
from lab import edit_rows, promise
from meridian import in_pieces
from substations import Cgmes, Substations, drawn_at


def triangle(kind=Circuit):
    return kind(dict.fromkeys([(1, 2), (2, 3), (1, 3)], LINE), {2: 50 + 10j, 3: 80 + 10j}, {1: 1.03})


def imported(lab, case):
    return meridian("import", case, "--out", lab.folder / "out.m", check=False)


def exported(lab):
    export = Cgmes(triangle())
    assert (done := imported(lab, export.write(lab.folder / "plain"))).returncode == 0, done.stderr
    return export


def test_an_injection_that_only_the_sv_file_has_is_read(lab):
    export, mva = exported(lab), drawn_at(triangle(), 2)
    export.profiles = {name: re.sub(r".*load2.*\n", "", text) for name, text in export.profiles.items()}
    export.add("SV", "SvInjection", "rest", TopologicalNode="#bus2",
               pInjection=-mva.real, qInjection=-mva.imag)
    done = imported(lab, export.write(lab.folder / "model"))
    promise("SvInjection" in done.stderr or float(re.search(r"largest ([\d.]+) MVA", done.stdout)[1]) < 1,
            done.stdout)


def promise_raw_is_read(lab, plain, changed):
    assert plain != changed
    for name, text in ("plain.raw", plain), ("changed.raw", changed):
        (lab.folder / name).write_text(text)
    assert (done := imported(lab, lab.folder / "plain.raw")).returncode == 0, done.stderr
    promise((done := imported(lab, lab.folder / "changed.raw")).returncode == 0, done.stderr)


def test_a_raw_bus_whose_nodes_are_all_out_of_service_is_read(lab):
    plain = triangle(Substations).raw()
    off = re.sub(r"('N3\.\d',3),1", r"\1,0", plain)
    promise_raw_is_read(lab, plain, off.replace("'B3',230,1", "'B3',230,4"))


def test_a_raw_34_switched_shunt_is_read_whatever_its_terminals_id(lab):
    head, substations = triangle(Substations).raw(34).split("0\n0\n0\n1,'S1'")
    plain = f"{head}2,1,0,1,1.05,0.95,0,100,'',0,1,20\n0\n0\n0\n1,'S1'{substations}"
    plain = plain.replace("2,2,'L'", "2,1,'S','1'\n2,2,'L'")
    promise_raw_is_read(lab, plain, plain.replace("'S','1'", "'S','2'"))


def test_two_operators_models_may_differ_a_little_at_their_border(lab):
    export = exported(lab)
    export.add("south_SV", "SvVoltage", "border", TopologicalNode="#bus1", v=230 * 1.0302, angle=0)
    promise((done := imported(lab, export.write(lab.folder / "model"))).returncode == 0, done.stderr)


def test_a_limit_that_hangs_on_a_line_gives_its_rating(lab):
    export = exported(lab)
    export.add("EQ", "OperationalLimitSet", "limits", Equipment="#line1-2")
    export.add("EQ", "CurrentLimit", "limit", OperationalLimit_OperationalLimitSet="#limits", value=1000)
    assert imported(lab, export.write(lab.folder / "model")).returncode == 0
    promise("\t398.37" in (lab.folder / "out.m").read_text(), "the line has no rating")


def test_cgmes_names_in_windows_1252_are_kept(lab):
    export = exported(lab)
    export.profiles["TP"] = export.profiles["TP"].replace("Bus 2", "Sävja")
    done = imported(lab, export.write(lab.folder / "model", "windows-1252"))
    promise(done.returncode == 0 and "Sävja" in (lab.folder / "out.m").read_text(),
            re.findall(r"S.*vja", (lab.folder / "out.m").read_text()))


def test_missing_boundary_files_are_not_called_a_missing_eq_file(lab):
    export = exported(lab)
    export.add("SSH", "Terminal", "#junction", ACDCTerminal_connected="true")
    export.add("TP", "Terminal", "#junction", TopologicalNode="#bus3")
    done = imported(lab, export.write(lab.folder / "model"))
    promise(not done.returncode or "boundary" in done.stderr.replace(str(lab.folder), ""), done.stderr)


def test_an_unknown_column_of_the_alarm_limits_is_named(lab):
    tables = chain(3).write(lab.folder)
    estimate(lab.folder, tables, [chain(3).snapshot()])
    (lab.folder / "alarms.csv").write_text("kind,low,Upper (pu)\nvoltage,0.9,1.0\n")
    done = meridian("estimate", *tables, "--readings", lab.folder / "readings.csv",
                    "--out", lab.folder / "out", "--alarms", lab.folder / "alarms.csv", check=False)
    promise("upper" in (done.stdout + done.stderr).lower(), "it is dropped without a word")


def test_estimate_applies_a_correction_that_its_readings_have_not_had(lab):
    grid = triangle()
    tables, readings = grid.write(lab.folder), lab.folder / "readings.csv"
    estimate(lab.folder, tables, [grid.snapshot() | {(1, "I2"): -grid.current(1, 2)}] * 10)
    edit_rows(readings, lambda row: {"corrected": "yes", "correction_ratio": 1, "correction_angle": 0})
    edit_rows(lab.folder / "channels.csv",
              lambda row: {"correction_angle": 180 * ((row["station"], row["channel"]) == ("1", "I2"))})
    meridian("estimate", *tables, "--readings", readings, "--out", lab.folder / "mended")
    promise(not (named := read_rows(lab.folder / "mended/measurements.csv")), named[:1])


def test_pieces_of_a_span_do_not_overlap_as_summer_time_begins():
    start, end = (datetime(2026, 3, 29, hour, tzinfo=ZoneInfo("Europe/Stockholm")) for hour in (1, 4))
    lengths = [b.timestamp() - a.timestamp() for a, b in in_pieces(start, end, timedelta(minutes=30))]
    promise(lengths == [1800] * 4, f"they last {lengths} s")


@pytest.mark.parametrize("profile, pattern, written", [
    ("EQ", r"(Segment.x>\d)", r"\1<!-- checked -->"),
    ("EQ", r"(</cim:ACLineSegment>)", r"<v:ACLineSegment.gch>1</v:ACLineSegment.gch>\1"),
    ("A", r"(</rdf:RDF>)", r'<cim:ConductingEquipment rdf:about="#line1-2"/>\1'),
], ids=["comment", "vendor", "superclass"])
def test_cgmes_means_the_same_however_it_is_written(lab, profile, pattern, written):
    export = exported(lab)
    plain = (lab.folder / "out.m").read_text()
    export.profiles |= {"A": "", "EQ": export.profiles["EQ"].replace('rdf:ID="', 'rdf:about="#')}
    file = export.write(lab.folder / "model") / f"grid_{profile}.xml"
    text = file.read_text().replace(" xmlns:cim", ' xmlns:v="http://example.com/ems#" xmlns:cim')
    file.write_text(re.sub(pattern, written, text))
    assert imported(lab, file.parent).returncode == 0
    assert (lab.folder / "out.m").read_text() == plain


def test_an_unknown_column_of_the_places_is_named(lab):
    triangle().write(lab.folder)
    (lab.folder / "grid_places.csv").write_text("bus,substation,lat,lon\n1,North,59,18\n")
    assert '"lat", "lon"' in imported(lab, lab.folder / "grid.m").stderr


def test_estimate_keeps_the_corrections_of_a_span_with_a_rewiring(lab):
    grid = triangle()
    tables, readings = grid.write(lab.folder), lab.folder / "readings.csv"
    estimate(lab.folder, tables, [grid.snapshot()] * 10)
    middle = read_rows(readings)[45]["time"]

    def turn(row):
        return 180 * ((row["station"], row["channel"]) == ("1", "I2") and row.get("time", middle) >= middle)

    edit_rows(readings, lambda row: {"corrected": "yes", "correction_ratio": 1})
    for table in readings, lab.folder / "channels.csv":
        edit_rows(table, lambda row: {"correction_angle": turn(row)})
    meridian("estimate", *tables, "--readings", readings, "--out", lab.folder / "again")
    assert not read_rows(lab.folder / "again/measurements.csv")


def test_every_bus_that_a_plan_calls_observable_gets_a_value(lab):
    # Bus 4 follows from the currents at the empty bus 2, of which the short line's is known only roughly.
    grid = Circuit({(1, 2): LINE, (1, 3): LINE, (1, 5): LINE, (2, 3): LINE / 300, (2, 4): 10 * LINE},
                   {3: 90 + 9j, 4: 20 + 1j, 5: 20 + 1j}, {1: 1.03})
    grid.write(lab.folder)
    plan = lab.folder / "plan"
    meridian("plan", "--grid", lab.folder / "grid.m", "--out", plan, "--seconds", 1)
    readings = {(row["station"], row["channel"]):
                grid.current(int(row["bus"]), int(row["to_bus"])) if row["to_bus"]
                else grid.voltage[int(row["bus"])] for row in read_rows(plan / "channels.csv")}
    tables = "--stations", plan / "stations.csv", "--channels", plan / "channels.csv"
    states, _ = estimate(lab.folder, ["--grid", lab.folder / "grid.m", *tables], [readings] * 5)[-1]
    dark = [row["bus"] for row in read_rows(plan / "buses.csv")
            if row["status"] != "unobservable" and not states[int(row["bus"])]["vm"]]
    promise(not dark, f"buses {dark} have none")


@pytest.mark.parametrize("wrong", [1, 6])
def test_commission_changes_no_healthy_station_to_match_a_distant_one(lab, wrong):
    grid = Circuit({(bus, bus + 1): LINE / 3 for bus in range(1, 6)}, {6: 50 + 5j}, {1: 1.03},
                   {1: [], 6: [5]})
    tables = grid.write(lab.folder)
    estimate(lab.folder, tables, [grid.snapshot() | {(wrong, "V"): polar(1, 30) * grid.voltage[wrong]}] * 5)
    done = meridian("commission", *tables, "--readings", lab.folder / "readings.csv", check=False)
    assert f"station {wrong}, V" in done.stdout
    assert not re.search(f"station {7 - wrong},.*multiply", done.stdout), done.stdout


def test_a_new_case_without_a_frequency_keeps_the_sites(lab):
    triangle().write(lab.folder, case=triangle().case() + "mpc.nominal_hz = 50;\n")
    site = lab.simulated("--grid", lab.folder / "grid.m")
    site.run("model export", lab.folder / "next")
    (lab.folder / "next/grid.m").write_text(triangle().case())
    assert "has 0 differences" in site.run("model diff", lab.folder / "next").stdout
