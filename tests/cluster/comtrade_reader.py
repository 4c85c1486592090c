"""A strict reader of IEEE C37.111-2013 records in ASCII form. It shares no code with the product."""

from __future__ import annotations

import math
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from pathlib import Path


@dataclass
class Sample:
    time: datetime
    analogs: dict[str, float]
    statuses: dict[str, bool]


def fields_of(path: Path) -> list[list[str]]:
    *lines, rest = path.read_bytes().decode().split("\r\n")
    assert rest == "", "every line ends with CR LF"
    return [line.split(",") for line in lines]


def read_record(cfg: Path) -> list[Sample]:
    lines = iter(fields_of(cfg))
    _station, _device, revision = next(lines)
    total, analog_count, status_count = next(lines)
    assert (revision, analog_count[-1], status_count[-1]) == ("2013", "A", "D")
    analogs, statuses = [], []
    for expected in range(1, int(analog_count[:-1]) + 1):
        number, name, _phase, _part, unit, gain, offset, skew, low, high, *ratio, side = next(lines)
        assert int(number) == expected and unit and float(skew) == 0 and side in ("P", "S")
        assert len(ratio) == 2 and min(map(float, ratio)) > 0
        analogs.append((name, float(gain), float(offset), float(low), float(high)))
    for expected in range(1, int(status_count[:-1]) + 1):
        number, name, _phase, _part, normal = next(lines)
        assert int(number) == expected and normal in ("0", "1")
        statuses.append(name)
    assert int(total) == len(analogs) + len(statuses)
    assert float(*next(lines)) in (50, 60)
    assert next(lines) == ["0"], "no fixed rate, so each sample's stamp counts"
    rate, last_sample = next(lines)
    start, _trigger = (datetime.strptime(" ".join(next(lines)), "%d/%m/%Y %H:%M:%S.%f") for _ in range(2))
    assert float(rate) == 0 and next(lines) == ["ASCII"]
    stamp_us = float(*next(lines))
    (utc_offset, _local_offset), (clock_quality, leap_second) = lines
    assert utc_offset == "0" and int(clock_quality, 16) < 16 and int(leap_second) < 4

    samples: list[Sample] = []
    for number, stamp, *cells in fields_of(cfg.with_suffix(".dat")):
        assert int(number) == len(samples) + 1 and max(map(len, [stamp, *cells])) <= 13
        values = {}
        for (name, gain, offset, low, high), cell in zip(analogs, cells):
            assert not cell or low <= float(cell) <= high
            values[name] = gain * float(cell) + offset if cell else math.nan
        bits = {name: ("0", "1").index(cell) == 1
                for name, cell in zip(statuses, cells[len(analogs):], strict=True)}
        time = start.replace(tzinfo=timezone.utc) + timedelta(microseconds=int(stamp) * stamp_us)
        samples.append(Sample(time, values, bits))
    assert len(samples) == int(last_sample)
    return samples
