"""Cases as other programs write them."""

import re

from circuit import LINE, Circuit
from harness import meridian
from lab import promise
from substations import Cgmes, drawn_at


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
