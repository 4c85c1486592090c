"""A new CGMES export has its switches as they stood when it was made. What the site knows must outlast it."""

import zipfile

from harness import wait_for
from http_client import Api
from test_topology import post, scada_token


def write_export(file, open_switches):
    """North has two bars. South has a series capacitor with a bypass, and so has East."""
    elements = []

    def add(kind, name, properties):
        inner = "".join(
            f'<cim:{key} rdf:resource="{it}"/>' if str(it)[0] == "#" else f"<cim:{key}>{it}</cim:{key}>"
            for key, it in (properties | {"IdentifiedObject.name": name}).items()
        )
        elements.append(f'<cim:{kind} rdf:ID="{name}">{inner}</cim:{kind}>')

    def connect(kind, name, nodes, properties={}):
        add(kind, name, properties)
        for number, node in enumerate(nodes.split(), 1):
            links = {"Terminal.ConductingEquipment": f"#{name}", "Terminal.ConnectivityNode": f"#{node}"}
            add("Terminal", f"{name}.{number}", links | {"ACDCTerminal.sequenceNumber": number})

    add("BaseVoltage", "kv", {"BaseVoltage.nominalVoltage": 400})
    for yard, nodes in {"north": "na nb n1 n2", "south": "s s1", "east": "e e1"}.items():
        add("Substation", yard, {})
        level = {"VoltageLevel.Substation": f"#{yard}", "VoltageLevel.BaseVoltage": "#kv"}
        add("VoltageLevel", f"{yard}4", level)
        for node in nodes.split():
            add("ConnectivityNode", node, {"ConnectivityNode.ConnectivityNodeContainer": f"#{yard}4"})
    for node in "na", "nb", "s", "e":
        connect("BusbarSection", f"bar-{node}", node)
    switches = {"coupler": "na nb", "q1": "nb n1", "q2": "nb n2", "bypass-s": "s s1", "bypass-e": "e e1"}
    for name, nodes in switches.items():
        connect("Breaker", name, nodes, {"Switch.open": str(name in open_switches).lower()})
    line = {"ACLineSegment.r": 3, "ACLineSegment.x": 40}
    capacitor = {"SeriesCompensator.r": 0, "SeriesCompensator.x": -8}
    plant = {"RotatingMachine.p": -400, "RegulatingCondEq.controlEnabled": "true"}
    for start, bar in ("n1", "s"), ("n2", "e"):
        connect("ACLineSegment", f"line-{bar}", f"{start} {bar}1", line)
        connect("SeriesCompensator", f"cap-{bar}", f"{bar} {bar}1", capacitor)
        connect("ConformLoad", f"town-{bar}", bar, {"EnergyConsumer.p": 200, "EnergyConsumer.q": 20})
    connect("SynchronousMachine", "g", "nb", plant)
    text = f'<rdf:RDF xmlns:cim="http://iec.ch/TC57/CIM100#">{"".join(elements)}</rdf:RDF>'
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr("EQ.xml", text)


def test_bus_numbers_reports_and_orders_outlast_a_new_export(make_cluster, tmp_path):
    write_export(tmp_path / "first.zip", ["bypass-s", "bypass-e"])
    cluster = make_cluster("--grid", tmp_path / "first.zip", "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    api, watch = Api(cluster, token=scada_token(cluster)), cluster.watch()
    first = watch.next()
    assert post(api, {"id": "bypass-s", "closed": False})[0] == 200
    cluster.run("switch", "bypass-e", "open")

    # A closed bypass is a branch, and the first of North's bars is now dead.
    folder = tmp_path / "second"
    cluster.run("model export", folder)
    (folder / "grid.m").unlink()
    write_export(folder / "grid.zip", ["coupler"])
    cluster.run("model stage", folder, "second")
    cluster.run("model activate", "second")
    record = watch.next(lambda one: one["model"] != first["model"])
    assert [bus["bus"] for bus in record["buses"]] == [bus["bus"] for bus in first["buses"]]

    def opened():
        return {one["id"]: one["source"] for one in api.get("topology")["points"] if not one["closed"]}

    wait_for(lambda: opened() == {"bypass-s": "scada", "bypass-e": "operator"}, "both to be open")
    cluster.run("switch", "bypass-e", "closed")
    wait_for(lambda: opened() == {"bypass-s": "scada"}, "the operator's to close")
