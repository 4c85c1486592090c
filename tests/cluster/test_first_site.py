"""The commands and tables of docs/start/first-site.md, as they stand on the page, against two mock PMUs."""

import json
import math
import re
import shutil
import struct
import subprocess

import pytest
from harness import BINARY, PATIENCE_S, ROOT, end, meridian, read_rows, wait_for
from plain_device import CFG2, DATA, TIME_BASE, PlainDevice

PAGE = (ROOT / "docs" / "start" / "first-site.md").read_text()
# Volts or amperes, and degrees, from a power flow of the example's case.
PHASORS = {
    101: {"BUS V1": (134667.6, -3.084), "NORTH I1": (359.15, 166.479), "MILLFORD I1": (155.97, -8.808)},
    102: {"BUS V1": (131938.7, -6.848), "MILLFORD I1": (158.59, 156.305), "T1 I1": (158.59, -23.695)},
}


class Pmu(PlainDevice):
    """Sends polar floats."""

    def _configuration(self, number):
        names = PHASORS[self.stream]
        block = struct.pack(">16s5H", b"PMU".ljust(16), self.stream, 0b1011, len(names), 0, 0)
        block += b"".join(name.encode().ljust(16) for name in names)
        block += b"".join(struct.pack(">I", name.endswith("I1") << 24) for name in names) + bytes(4)
        head = struct.pack(">IH", TIME_BASE, 1)
        return self._frame(CFG2, number, head + block + struct.pack(">h", self.rate))

    def _data(self, number):
        noise = 1 + 1e-5 * math.sin(number)  # A value that never changes is taken for a stuck sensor.
        phasors = b"".join(struct.pack(">ff", size * noise, math.radians(degrees))
                           for size, degrees in PHASORS[self.stream].values())
        return self._frame(DATA, number, bytes(2) + phasors + struct.pack(">ff", 60, 0))


def blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", PAGE, re.MULTILINE | re.DOTALL)


def test_the_page_leads_to_its_estimate_and_exports(tmp_path, request):
    folder = shutil.copytree(ROOT / "examples" / "five-buses", tmp_path / "five-buses")
    assert blocks("csv") == [(folder / name).read_text() for name in ("stations.csv", "channels.csv")]
    mocks = [Pmu(station, [station], rate=30) for station in PHASORS]
    for mock in mocks:
        request.addfinalizer(mock.close)

    def at_mocks(text):
        for mock, host in zip(mocks, ("192.0.2.11", "192.0.2.12")):
            text = text.replace(f"tcp://{host}:4712", mock.address.partition("?")[0])
        assert set(re.findall(r"://([\d.]+)", text)) <= {"127.0.0.1"}
        return text

    def has_three_seconds_of_estimates():
        past = meridian("history", folder / "site", "--from=-4s", "--to=-3s", check=False)
        return past.returncode == 0 and '"unobservable":0' in past.stdout

    (folder / "stations.csv").write_text(at_mocks((folder / "stations.csv").read_text()))
    printed = {}
    for line in at_mocks("".join(blocks("sh"))).splitlines():
        words = ["bash", "-c", 'exec "$0"' + line.removeprefix("meridian"), BINARY]
        if line == "meridian up site":
            up = subprocess.Popen(words, cwd=folder)
            request.addfinalizer(lambda: end(up))
            wait_for(has_three_seconds_of_estimates, "estimates in the archive")
        else:
            done = subprocess.run(words, cwd=folder, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S)
            assert done.returncode == 0, line
            printed[line.split()[1]] = done.stdout

    assert printed["import"].startswith(blocks("text")[0])
    assert "102,T1 I1,I" in printed["probe"]
    assert "http://" in printed["status"]
    promised = re.findall(r"^\| (\d) \| (\w+) \| (\S+) \| (\S+) \|$", PAGE, re.MULTILINE)
    assert len(promised) == 5
    for lines in printed["watch"], (folder / "estimates.jsonl").read_text():
        record = next(one for one in map(json.loads, lines.splitlines()) if one.get("measurements") == [])
        found = [(bus["bus"], bus["status"], round(bus["vm"], 3), round(bus["va"], 1))
                 for bus in record["buses"]]
        assert found == [(int(bus), status, float(vm), float(va)) for bus, status, vm, va in promised]
    readings = read_rows(folder / "readings.csv")
    assert len(readings) == pytest.approx(2 * 30 * 6, abs=6)
    voltage = next(row for row in readings if (row["station"], row["channel"]) == ("101", "BUS V1"))
    assert float(voltage["magnitude"]) == pytest.approx(1.01414, abs=1e-4)
    assert "13466" in (folder / "signals.csv").read_text()
