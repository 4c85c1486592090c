"""Circuits with switches or transformers, and the RAW and CGMES files that describe them."""

import cmath
import math
from dataclasses import dataclass, field

from circuit import KV, LINE, Circuit
from harness import meridian
from lab import edit_rows

SECOND_BAR = 100


def is_coupler(one, other):
    return abs(one - other) == SECOND_BAR


def made_at(circuit, bus):
    """A plant's MW and Mvar."""
    sent = sum(circuit.current(bus, far) for far in circuit.neighbours(bus))
    return 100 * circuit.voltage[bus] * sent.conjugate() + drawn_at(circuit, bus)


def drawn_at(circuit, bus):
    return circuit.loads.get(bus, 0j) * abs(circuit.voltage[bus]) ** 2


def mesh(kind=Circuit):
    """No station reads the lines among buses 4, 5 and 7."""
    lines = [(1, 2), (2, 3), (1, 3), (3, 4), (2, 5), (5, 6), (4, 6), (6, 7), (4, 7), (4, 5)]
    return kind({ends: LINE * (1 + place / 10) for place, ends in enumerate(lines)},
                dict.fromkeys(range(2, 8), 30 + 5j) | {4: 140 + 20j}, {1: 1.03},
                {1: [2, 3], 2: [1, 3, 5], 3: [1, 2, 4], 6: [4, 5, 7]})


class Substations(Circuit):
    """Bus 103 is the second bar of substation 3, and the line (3, 103) is its coupler "C3".

    Each line has a breaker at each end, like "CB3-4", and each load has one, like "LOAD3".
    """

    def raw(self, version=35, with_substations=True):
        lines = [ends for ends in self.lines if not is_coupler(*ends)]
        yards = [bus for bus in self.buses if bus < SECOND_BAR]
        sections = [
            [f"0,100,{version},0,0,60", "", ""],
            [f"{bus},'B{bus}',{KV},{3 if bus == min(self.plants) else 1 + (bus in self.plants)},1,1,1,"
             f"{abs(self.voltage[bus])},{math.degrees(cmath.phase(self.voltage[bus]))}" for bus in yards],
            [f"{bus % SECOND_BAR},'{1 + bus // SECOND_BAR}',1,1,1,{mva.real},{mva.imag},0,0,0,0,1,1"
             for bus in self.loads for mva in [drawn_at(self, bus)]],
            [],
            [f"{bus},'1',{mva.real},{mva.imag},900,-900,{abs(self.plants[bus])},0,{'0,' * (version > 34)}"
             "900,0,1,0,0,1,1,100,900,0" for bus in self.plants for mva in [made_at(self, bus)]],
            [f"{a % SECOND_BAR},{b % SECOND_BAR},'1',{self.lines[a, b].real},{self.lines[a, b].imag},0,"
             f"'L{a}-{b}'{',0' * 16},1,1,0,1,1" for a, b in lines],
            *[[]] * 15,
        ]
        for yard in yards * with_substations:
            sections += self._substation(yard, lines)
        return "".join(f"{row}\n" for section in sections for row in [*section, 0]) + "0\nQ\n"

    def _substation(self, yard, lines):
        bars = [bus for bus in self.buses if bus % SECOND_BAR == yard]
        switches = [f"1,2,'1','C{yard}',2,{int(tuple(bars) not in self.opened)},1"] * (len(bars) - 1)
        terminals = [f"{yard},1,'M','1'"] * (yard in self.plants)
        bays = [(bar, f"LOAD{bar}", f"'L','{1 + bar // SECOND_BAR}'") for bar in bars if bar in self.loads]
        bays += [(bar, f"CB{bar}-{sum(ends) - bar}", f"'B',{(sum(ends) - bar) % SECOND_BAR},'1'")
                 for bar in bars for ends in lines if bar in ends]
        for node, (bar, breaker, equipment) in enumerate(bays, len(bars) + 1):
            switches.append(f"{1 + bars.index(bar)},{node},'1','{breaker}',2,1,1")
            terminals.append(f"{yard},{node},{equipment}")
        nodes = [f"{node + 1},'N{yard}.{node + 1}',{yard},1" for node in range(len(bars + bays))]
        return [[f"{yard},'S{yard}',0,0,0.1", *nodes], switches, terminals]

    def readings(self, station):
        return {name: value for name, value in super().readings(station).items()
                if name == "V" or not is_coupler(station, int(name[1:]))}

    def write(self, folder, columns=lambda station: {}, case=None):
        def place(row):
            bar, yard = divmod(int(row["bus"]), SECOND_BAR)
            if row["to_bus"]:
                return {"bus": yard, "to_bus": int(row["to_bus"]) % SECOND_BAR, "equipment": ""}
            return {"bus": "", "equipment": f"node-{yard}-{bar + 1}"}

        options = super().write(folder, columns)
        (folder / "export.raw").write_text(self.raw())
        meridian("import", folder / "export.raw", "--out", folder / "grid.m")
        edit_rows(folder / "channels.csv", place)
        return options


@dataclass
class Cgmes:
    """A solved bus-branch export of a circuit, whose `profiles` a test can add to."""

    circuit: Circuit
    profiles: dict = field(default_factory=dict)

    def __post_init__(self):
        self.add("EQ", "BaseVoltage", "kv", nominalVoltage=KV)
        for bus, voltage in self.circuit.voltage.items():
            self.add("TP", "TopologicalNode", f"bus{bus}", BaseVoltage="#kv",
                     IdentifiedObject_name=f"Bus {bus}")
            self.add("SV", "SvVoltage", f"v{bus}", TopologicalNode=f"#bus{bus}", v=KV * abs(voltage),
                     angle=math.degrees(cmath.phase(voltage)))
        for (a, b), impedance in self.circuit.lines.items():
            ohms = impedance * KV**2 / 100
            self.connect("ACLineSegment", f"line{a}-{b}", a, b, r=ohms.real, x=ohms.imag, bch=0)
        for bus in self.circuit.loads:
            self._inject("EnergyConsumer", f"load{bus}", bus, drawn_at(self.circuit, bus))
        for bus in self.circuit.plants:
            self._inject("ExternalNetworkInjection", f"plant{bus}", bus, -made_at(self.circuit, bus))

    def _inject(self, kind, name, bus, mva):
        self.connect(kind, name, bus)
        self.add("SSH", kind, f"#{name}", p=mva.real, q=mva.imag)

    def connect(self, kind, name, *buses, **properties):
        self.add("EQ", kind, name, **properties)
        for number, bus in enumerate(buses, 1):
            self.add("EQ", "Terminal", f"{name}t{number}", ConductingEquipment=f"#{name}",
                     ACDCTerminal_sequenceNumber=number)
            self.add("TP", "Terminal", f"#{name}t{number}", TopologicalNode=f"#bus{bus}")

    def add(self, profile, kind, name, **properties):
        """A name or value with "#" refers to an object. A property of another class is Class_property."""
        text = f'<cim:{kind} rdf:{"about" if name[0] == "#" else "ID"}="{name}">'
        for key, value in properties.items():
            tag = "cim:" + (key.replace("_", ".") if "_" in key else f"{kind}.{key}")
            text += f'<{tag} rdf:resource="{value}"/>' if str(value)[0] == "#" else f"<{tag}>{value}</{tag}>"
        self.profiles[profile] = self.profiles.get(profile, "") + f"{text}</cim:{kind}>\n"

    def write(self, folder, encoding="UTF-8"):
        folder.mkdir(exist_ok=True)
        for profile, text in self.profiles.items():
            (folder / f"grid_{profile}.xml").write_text(
                f'<?xml version="1.0" encoding="{encoding}"?>\n'
                '<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#"'
                f' xmlns:cim="http://iec.ch/TC57/2013/CIM-schema-cim16#">\n{text}</rdf:RDF>\n', encoding)
        return folder
