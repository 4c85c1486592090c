"""Every command that the manual shows is one that the program has, with options that it takes."""

import functools
import re

from harness import ROOT, meridian

SHOWN = re.compile(r"(?:^ *(?:\$ )?|`|\$\()meridian ([a-z][^`\n#|)]*)", re.MULTILINE)
SIGNED_TEXTS = {"frame 1", "chain 1"}  # These begin with the program's name, but are no commands.


@functools.cache
def help_of(*verbs):
    return meridian(*verbs, "--help").stdout


def verbs_of(*verbs):
    return re.findall(r"(?m)^  ([a-z][a-z-]*)", help_of(*verbs).partition("Subcommands:")[2])


def unknown_words(line):
    first, *rest = line.split()
    if first not in verbs_of():
        return [first]
    verbs = [first]
    if rest and rest[0] in verbs_of(first):
        verbs.append(rest[0])
    elif rest and verbs_of(first) and "Positionals:" not in help_of(first):
        return [rest[0]]
    known = re.findall(r"--[a-z][a-z0-9-]*", help_of(*verbs)) + ["--help"]
    return [option for option in re.findall(r"--[a-z][a-z0-9-]*", line) if option not in known]


def test_a_wrong_command_or_option_is_found():
    assert unknown_words("model activate grid v2 --at now --sooner") == ["--sooner"]
    assert unknown_words("model enact grid v2") == ["enact"]
    assert unknown_words("enact grid") == ["enact"]


def test_every_command_and_option_exists():
    shown = [(page, line) for page in (ROOT / "README.md", *ROOT.glob("docs/**/*.md"))
             for line in SHOWN.findall(page.read_text().replace("\\\n", " ")) if line not in SIGNED_TEXTS]
    assert len(shown) > 100
    wrong = [f"{page.relative_to(ROOT)}: meridian {line}" for page, line in shown if unknown_words(line)]
    assert not wrong, "\n".join(wrong)
