"""Every relative link in the Markdown pages leads somewhere, and so does every page that the source names."""

import functools
import itertools
import os
import re
from pathlib import Path

from harness import ROOT

SOURCE_FOLDERS = ("bench", "cmake", "console", "docs", "examples", "experiments", "journal", "models",
                  "monitoring", "packaging", "python", "scenarios", "src", "tests", "tools")
GENERATED_FOLDERS = {"__pycache__", "build", "node_modules", ".pytest_cache"}
FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)


def source_files():
    yield from (file for file in ROOT.iterdir() if file.is_file())
    for top in SOURCE_FOLDERS:
        for folder, below, names in os.walk(ROOT / top):
            below[:] = set(below) - GENERATED_FOLDERS
            yield from (Path(folder, name) for name in names)


@functools.cache
def anchors(page):
    """As GitHub makes them from the headings, with a number after each repeat."""
    found = set()
    for heading in re.findall(r"(?m)^#+ (.*)", FENCED_CODE.sub("", page.read_text())):
        words = re.sub(r"\]\([^)]*\)|[^\w -]", "", heading.strip().lower()).replace(" ", "-")
        names = itertools.chain([words], (f"{words}-{repeat}" for repeat in itertools.count(1)))
        found.add(next(name for name in names if name not in found))
    return found


def targets(page):
    prose = re.sub(r"`[^`\n]*`", "", FENCED_CODE.sub("", page.read_text()))
    return [target for target in re.findall(r"\]\(([^)\s]+)\)", prose) if ":" not in target]


def leads_somewhere(folder, target):
    path, _, anchor = target.partition("#")
    file = (folder / path).resolve()
    return file.exists() and (not anchor or file.suffix != ".md" or anchor in anchors(file))


def broken_links(page):
    return [target for target in targets(page)
            if not leads_somewhere(page.parent, page.name + target if target[0] == "#" else target)]


def test_a_missing_page_or_heading_is_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `B`: c's\n```sh\n# Code\n```\n"
                    "[a](#a-b-cs) [b](page.md#code) [c](gone.md) `[d](code.md)`\n")
    assert broken_links(page) == ["page.md#code", "gone.md"]


def test_every_link_leads_to_a_file_and_a_heading():
    broken = [f"{page.relative_to(ROOT)}: {target}"
              for page in source_files() if page.suffix == ".md" for target in broken_links(page)]
    assert not broken, "\n".join(broken)


def test_every_page_that_the_source_names_exists():
    named = re.compile(r"(?<![\w/])(?:docs|journal)/[\w./-]*\.(?:md|yaml)(?:#[\w-]+)?")
    # A patch or a journal entry may name a page as it was at the time.
    broken = [f"{file.relative_to(ROOT)}: {target}"
              for file in source_files() if file.suffix != ".patch" and ROOT / "journal" not in file.parents
              for target in named.findall(file.read_text(errors="replace"))
              if not leads_somewhere(ROOT, target)]
    assert not broken, "\n".join(broken)
