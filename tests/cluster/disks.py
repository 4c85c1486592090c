"""Reads the stores' segments, to hold what they claim against what is on their disks."""

from __future__ import annotations

import struct
from collections import Counter
from pathlib import Path

FOOTER = struct.Struct("<8sIqIIQQ")
ENTRY = struct.Struct("<I16sQIQ")

Block = tuple[int, int]  # Its window and stream.


def blocks_in(folder: Path) -> dict[Block, bytes]:
    """The fingerprint of each block's latest generation. The store may be running."""
    while True:
        try:
            segments = [file.read_bytes() for file in sorted(folder.rglob("*.segment"), key=lambda f: f.name)]
            break
        except FileNotFoundError:  # It has been rewritten under another name.
            continue
    blocks = {}
    for segment in segments:
        _, _, window, _, index_bytes, _, _ = FOOTER.unpack(segment[-FOOTER.size:])
        entries = segment[-FOOTER.size - index_bytes + 4:-FOOTER.size]
        blocks.update({(window, stream): mark for stream, mark, *_ in ENTRY.iter_unpack(entries)})
    return blocks


def copies_in(folders: list[Path]) -> Counter[Block]:
    """How many of the folders hold each block's commonest version."""
    versions = Counter(version for folder in folders for version in blocks_in(folder).items())
    return Counter({block: count for (block, _), count in reversed(versions.most_common())})
