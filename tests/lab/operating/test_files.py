"""Files as people save them are read right, or refused by line."""

from circuit import chain
from harness import meridian, read_rows, write_rows
from lab import let_pass, promise


def init(lab, *options, **texts):
    """Makes a site from a small grid whose tables are replaced by `texts`."""
    tables = chain(2).write(lab.folder)
    for name, text in texts.items():
        (lab.folder / f"{name}.csv").write_text(text)
    return meridian("init", lab.folder / "site", *tables, *options, check=False)


def test_a_point_that_marks_thousands_is_not_read_as_decimal(lab):
    done = init(lab, "--limits", lab.folder / "limits.csv",
                limits="bus;p_min;p_max\n1;-20;1.450\n2;-20;900\n")
    if "limits.csv:2" not in done.stderr:
        read = read_rows(lab.folder / "site" / "limits.csv")[0]["p_max"]
        promise(float(read) == 1450, f"1.450 among whole numbers and semicolons is read as {read}")


def test_a_row_that_is_commented_out_is_not_in_force(lab):
    done = init(lab, stations="name,station\nNorth,1\nSouth,2\n# Closed down,3\n")
    if "stations.csv:4" not in done.stderr:
        promise(len(read_rows(lab.folder / "site" / "stations.csv")) == 2, "station 3 is in the model")


def test_a_comment_may_hold_a_comma(lab):
    done = init(lab, stations="station,name\n# North, then south\n1,North\n2,South\n")
    promise(done.returncode == 0, done.stderr)


def raw_case(lab, circuits, name="TOWN"):
    """Two buses, and lines between them that are (circuit, reactance)."""
    (lab.folder / "case.raw").write_bytes("\n".join([
        "0,100,33,0,0,60", "", "", "1,'WORKS',230,3", f"2,'{name}',230,1", "0", "2,'1',1,1,1,40,5", "0", "0",
        "1,'1',40,5,300,-300,1", "0", *(f"1,2,'{circuit}',0,{x}" for circuit, x in circuits), "0", "Q", "",
    ]).encode("cp1252"))
    return lab.folder / "case.raw"


def test_a_circuit_that_a_raw_file_names_once_keeps_its_name(lab):
    case = raw_case(lab, [(1, 0.1), (1, 0.4), (2, 0.1)])
    (lab.folder / "stations.csv").write_text("station\n1\n")
    channels = "station,channel,kind,bus,to_bus,circuit\n1,V,V,1,,\n1,I,I,1,2,2\n"
    (lab.folder / "channels.csv").write_text(channels)
    write_rows(lab.folder / "readings.csv", [
        {"time": "2027-01-01T00:00:00Z", "station": 1, "channel": name, "magnitude": size, "angle": angle}
        for name, size, angle in [("V", 1, 0), ("I", 0.05, -90)]])
    tables = [
        word for one in ("stations", "channels", "readings")
        for word in (f"--{one}", lab.folder / f"{one}.csv")
    ]
    meridian("estimate", "--grid", case, *tables, "--out", lab.folder)
    far = float(read_rows(lab.folder / "states.csv")[1]["vm"])
    promise(
        abs(far - 0.995) < 0.002, f"the current lands on another line, and the far bus is {far}, not 0.995")


def test_names_in_windows_1252_are_kept_or_reported(lab):
    done = meridian("import", raw_case(lab, [(1, 0.1)], "ÉVRY"), "--out", lab.folder / "case.m", check=False)
    promise("UTF-8" in done.stdout + done.stderr or "ÉVRY" in (lab.folder / "case.m").read_text(),
            "the accent is lost, with no note")


def test_an_export_in_volts_and_amperes_can_be_estimated(lab):
    site = lab.wired().begin()
    (site.logs / "readings.csv").write_text(site.query("export", *let_pass(1), "--units", "si").stdout)
    done = meridian("estimate", *chain(3).write(site.logs), "--readings", site.logs / "readings.csv",
                    "--out", site.logs / "out", check=False)
    promise(done.returncode == 0, done.stderr)


def test_a_sum_of_two_currents_is_refused_unless_it_is_a_label(lab):
    rows = "station,channel,kind,bus,to_bus\n1,VA + VB + VC,V,1,\n1,CB1 + CB2{},I,1,2\n"
    assert "adds up 2 phasors" in init(lab, channels=rows.format("")).stderr
    assert init(lab, channels=rows.format("#1")).returncode == 0
