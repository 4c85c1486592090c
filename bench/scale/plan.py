"""How many machines of each role a generated site needs. docs/start/sizing.md explains the figures."""

import math
from dataclasses import dataclass

STATIONS_PER_BUS = 3200 / 11000
FEED_MBIT_PER_BUS = 4.2 * 8 * 60e-6  # With a storm's findings.
# Of the subscribers who filter, a tenth take the whole grid at every 6th or 60th timestamp.
FEEDS_PER_FILTER = 0.05 / 6 + 0.05 / 60
FILTER_MBIT = 3.0
PLAYED_MAX = 500  # Stations on one machine. With 850, frames queued on their way out of it.
WHOLE_GRID_GATEWAYS = 4  # Beside the groups', for events, the console and HTTP.
NODE_ROLES = "store", "estimator", "concentrator", "gateway"


@dataclass(frozen=True)
class Load:
    """Of one station, node or subscriber. Packets count both ways, and bytes the busier way."""

    packets_s: float
    mbit_s: float


@dataclass(frozen=True)
class Tier:
    role: str
    machines: int
    cores: int  # Of each machine.
    count: int  # Stations, nodes or subscribers on all of them.
    packets_s: float  # Expected on the fullest machine.
    mbit_s: float


@dataclass(frozen=True)
class Size:
    buses: int
    subscribers: int
    taking_everything: int
    station_machines: int = 0  # 0: as few as will do, and their stations share packets.
    packets_s: float = 60_000
    mbit_s: float = 300
    feed_room: float = 1  # Room for so many times the subscribers' bytes, which are spread unevenly.
    cells: int = 0  # 0: as `init` has it, like the next.
    groups: int = 0
    zones: int = 1


class Plan:
    def __init__(self, size: Size) -> None:
        self._size = size
        self.cells = size.cells or (1 if size.buses <= 15_000 else round(size.buses / 4850))
        self.groups = size.groups or max(1, (self.cells + 1) // 3)
        stations = round(size.buses * STATIONS_PER_BUS)
        station = Load(152 if size.station_machines else 65, 0.2)
        halo = 1 if self.cells == 1 else 1.35
        concentrators = max(math.ceil(stations / 80), 4 * self.cells)
        stores = max(math.ceil(stations / 800 / self.groups - 0.5), 5) * self.groups
        feed_mbit = size.buses * FEED_MBIT_PER_BUS * size.feed_room
        filters = size.subscribers - size.taking_everything
        narrow_mbit = filters * FILTER_MBIT * size.feed_room
        wide_mbit = (size.taking_everything + filters * FEEDS_PER_FILTER) * feed_mbit
        # A machine that takes whole feeds keeps a fifth of its bytes for the rest.
        wide_least = math.ceil(size.taking_everything / max(0.8 * size.mbit_s // feed_mbit, 1))
        per_concentrator = stations / concentrators
        self.tiers = [
            Tier("clock", 1, 2, 0, 0, 0),  # A busy machine's answers wait one way, which puts clocks off.
            self._tier("store", stores, Load(4000, 0.24 * stations / stores), 3, least=stores),
            # One to a machine: two fill its link, and a slow machine then holds up two cells.
            self._tier("estimator", 5 * self.cells, Load(12_000, 0.08 * halo * stations / self.cells),
                       8 if self.cells == 1 else 4, least=5 * self.cells),
            self._tier("concentrator", concentrators,
                       Load(per_concentrator * station.packets_s + 3000, 0.6 * halo * per_concentrator), 3,
                       least=3),
            self._gateways(wide_mbit + narrow_mbit),
            self._tier("subscribers", size.subscribers,
                       Load(400, (wide_mbit + narrow_mbit) / size.subscribers), 4,
                       least=wide_least),
            self._tier("stations", stations, station, 4,
                       least=size.station_machines or math.ceil(stations / PLAYED_MAX))]

    def _tier(self, role: str, count: int, each: Load, cores: int, least: int) -> Tier:
        most = max(min(self._size.packets_s // each.packets_s, self._size.mbit_s // each.mbit_s), 1)
        machines = max(math.ceil(count / most), least)
        fullest = math.ceil(count / machines)
        cores = 1 if role == "stations" and fullest <= 20 else cores
        return Tier(role, machines, cores, count, fullest * each.packets_s, fullest * each.mbit_s)

    def _gateways(self, total_mbit: float) -> Tier:
        """One to a machine, and enough for the rest to carry the subscribers of one that fails."""
        size = self._size
        cells = math.ceil(self.cells / self.groups)  # Of the largest group.
        group_mbit = total_mbit * cells / self.cells
        each = max(math.ceil(group_mbit / size.mbit_s) + 1, 3)
        count, mbit_s = each, group_mbit / each
        if self.groups > 1:
            count = each * self.groups + WHOLE_GRID_GATEWAYS
            mbit_s = max(mbit_s, size.buses * FEED_MBIT_PER_BUS)  # Each of those takes in as much.
        packets_s = 1100 * self.cells + 400 * size.subscribers / count
        return Tier("gateway", count, 3, count, packets_s, mbit_s)

    def blocks(self) -> list[tuple[Tier, str, int]]:
        """The machines in order, as so many of a tier in a zone. Those without nodes are in none."""
        blocks = []
        for tier in self.tiers:
            zones = self._size.zones
            blocks += [(tier, f"zone{zone + 1}", len(range(zone, tier.machines, zones)))
                       for zone in range(zones)] if tier.role in NODE_ROLES else [(tier, "", tier.machines)]
        return blocks

    def __str__(self) -> str:
        lines = ["first index  role          machines  cores each  holding  packets/s  Mbit/s  by zone"]
        index = 0
        for tier in self.tiers:
            by_zone = "+".join(str(count) for its, zone, count in self.blocks() if its is tier and zone)
            lines.append(f"{index:11}  {tier.role:13}{tier.machines:9}{tier.cores:12}{tier.count:9}"
                         f"{tier.packets_s:11.0f}{tier.mbit_s:8.0f}  {by_zone}")
            index += tier.machines
        cores = sum(tier.machines * tier.cores for tier in self.tiers)
        return "\n".join([*lines, f"{index} machines with {cores} cores; {self.cells} cells in {self.groups} "
                                  "groups"])
