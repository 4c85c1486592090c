"""A transformer's impedance moves with its tap."""

import re

from asking import await_estimate, flow_of, report, running, scada_api, topology
from circuit import LINE, Circuit, estimate
from harness import meridian, wait_for
from lab import edit_rows, following, promise
from meridian import Estimate, Site, Subscription
from substations import Cgmes


def second_winding(lab):
    """The grid by its ratio, its tables, and its readings once the tap has moved to step 12."""
    winding, ratio = 0.001 + 0.056j, 1.15

    def grid(ratio):  # Referred to the first winding.
        return Circuit({(1, 2): LINE / 2, (2, 3): winding, (3, 4): LINE / ratio**2},
                       {3: 170 + 55j, 4: 210 + 70j}, {1: 1.03}, {1: [2], 3: [2, 4]})

    export = Cgmes(grid(1))
    export.profiles = {name: re.sub(r".*line2-3.*\n", "", text) for name, text in export.profiles.items()}
    export.connect("PowerTransformer", "T", 2, 3)
    for end, ohms in (1, winding * 529), (2, 0j):
        export.add("EQ", "PowerTransformerEnd", f"w{end}", PowerTransformer="#T", ratedU=230, r=ohms.real,
                   x=ohms.imag, b=0, TransformerEnd_endNumber=end, TransformerEnd_Terminal=f"#Tt{end}")
    export.add("EQ", "RatioTapChanger", "tap", TransformerEnd="#w2", stepVoltageIncrement=1.25,
               TapChanger_lowStep=-14, TapChanger_highStep=14, TapChanger_neutralStep=0,
               TapChanger_normalStep=0, TapChanger_ltcFlag="true")
    tables = ["--grid", export.write(lab.folder / "model"), *grid(1).write(lab.folder)[2:]]
    edit_rows(lab.folder / "channels.csv",
              lambda row: {end: f"Bus {row[end]}" for end in ("bus", "to_bus") if row[end]})
    moved = {(station, name): value * (1 if station == 1 else ratio if name == "V" else 1 / ratio)
             for (station, name), value in grid(ratio).snapshot().items()}
    return grid, tables, moved


def test_a_tap_on_the_second_winding_moves_without_getting_stations_excluded(lab):
    grid, tables, moved = second_winding(lab)
    results = estimate(lab.folder, tables, [grid(1).snapshot()] * 30 + [moved] * 30, run=30)
    assert not results[29][1]
    promise(not (named := [one for one in results[-1][1] if one["verdict"] == "excluded"]), named)


def test_such_a_taps_step_is_published_and_a_right_report_is_no_disagreement(lab):
    grid, tables, moved = second_winding(lab)
    meridian("import", tables[1], "--hz", 60, "--out", case := lab.folder / "imported.m")
    text = case.read_text()
    for bus, row in enumerate(text.split("mpc.bus = [\n")[1].splitlines()[:4], 1):
        text = text.replace(row.split()[0], str(bus))  # The import makes up numbers of nine digits.
    site, calm = running(lab, grid(1), case=text), grid(1).snapshot()
    site.meters[1].forge = lambda station, readings: {
        name: value * moved[station, name] / calm[station, name] for name, value in readings.items()}
    await_estimate(site, lambda one: any(abs(tap.get("ratio", 1) - 1) > 0.05 for tap in one.get("taps", [])))
    api = scada_api(site)
    report(api, {"id": "tap", "position": 3})
    wait_for(lambda: topology(api)["disagreements"], "a wrong report to be listed")
    report(api, {"id": "tap", "position": 12})
    following(site.feed, 3)
    assert not topology(api)["disagreements"]
    (tap,) = [point for point in topology(api, all="true")["points"] if point["kind"] == "tap"]
    assert tap["estimated_position"] == 12

    def is_at_step_12(steps, ratio, shift):
        return list(steps) == [12] and abs(ratio - 1 / 1.15) < 0.002 and abs(shift) < 0.1

    def is_so_in_json(entry):
        return is_at_step_12(*(entry.get(key, ()) for key in ("steps", "true_ratio", "true_shift")))

    site.feed.next(lambda one: any(map(is_so_in_json, one.get("taps", []))))
    await_estimate(site, lambda one: is_so_in_json(one["taps"][0]) and is_so_in_json(flow_of(one, 2, 3)))
    with Subscription(Site.load(site.folder)) as feed:
        record = next(one for one in feed if isinstance(one, Estimate) and one.true_taps())
    assert is_at_step_12(*record.true_taps()[record.transformers[0]])
    assert abs(record.shift[0]) > 1, "the setting for flows still goes with the model's impedance"
