"""The files in which a host's store keeps its segments."""

import os
from pathlib import Path

BLOCK = 4096


def read_data(folder):
    return {file: file.read_bytes() for file in sorted(Path(folder).glob("data*"))}


def changed_blocks(before):
    """The file and offset of each block that has been written since `read_data` gave this."""
    blocks = []
    for file, old in before.items():
        new = file.read_bytes()
        old = old.ljust(len(new), b"\0")
        blocks += [(file, at) for at in range(0, len(new), BLOCK) if old[at:at + BLOCK] != new[at:at + BLOCK]]
    return blocks


def overwrite(file, offset, data):
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), data, offset)


def flip_bit(file, offset):
    with file.open("rb") as opened:
        overwrite(file, offset, bytes([os.pread(opened.fileno(), 1, offset)[0] ^ 1]))
