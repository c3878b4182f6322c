"""Checks that includes point downwards, and that the folders of decisions reach no clock, socket or file.

    /usr/bin/python3 scripts/check_layers.py [CHECKOUT]
"""

import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

# From the bottom up. A folder may include its own files, and those of the folders before it.
ORDER = """include src/base src/tcp src/protocol src/control
    src/os src/net src/storage src/vm src/files guest src/etcd src/backup src/config src/client src/tunnel
    src/outlet src/setup src/gateway src/host src/bank src/cli examples
    lab/guests lab/storage_bench lab/tcp_rig lab/sim lab/cluster lab/bench lab/cli tests""".split()
# Likewise in src/protocol, where those on one line may include each other. A name without its ending places
# a header and its source apart from their folder. Tests may include any.
PROTOCOL_ORDER = [line.split() for line in """
    event limits timing
    program
    flow lease peers ports records wire network/ipv4 network/messages network/rules network/tunnel_id_fields
    config
    state
    network/connection_list network/connections network/filter network/ration
    usage
    context left_calls
    replica
    releases
    lineage
    devices
    calls
    network
    holder
    node""".strip().splitlines()]
PROTOCOL = Path("src/protocol")
# The simulator replays these from a seed, so they get time, messages, storage and chance from their callers.
DECISIONS = {"src/base", "src/tcp", "src/protocol", "src/control"}
INCLUDE_PATHS = ["src", "lab", "guest", "include", "lab/guests"]
SOURCE = {".c", ".cc", ".h", ".S"}

INCLUDE = re.compile(r'\s*#\s*include\s*([<"])([^>"]+)')
OUTSIDE_HEADER = re.compile(r"""
    (?!(lz4|xxhash|immintrin)\.h$)\w+\.h$       # The C library's, less the libraries that only compute.
    | (sys|linux|net|netinet|arpa|openssl|spdlog)/ | boost/(asio|beast|filesystem|process)
    | (condition_variable|ctime|filesystem|fstream|future|iostream|thread)$""", re.VERBOSE)
OUTSIDE_CALL = re.compile(r"[cC]lock::now\b|\b(random_device|fopen|getenv|clock_gettime)\b")


def folder_of(path: Path) -> str | None:
    return next((folder for folder in ORDER if path.is_relative_to(folder)), None)


def layer_in_protocol(path: Path) -> int | None:
    part = path.relative_to(PROTOCOL).with_suffix("")
    return next((layer for name in (str(part), part.parts[0])
                 for layer, names in enumerate(PROTOCOL_ORDER) if name in names), None)


def points_upwards_in_protocol(path: Path, target: Path) -> bool:
    if is_test(path) or not path.is_relative_to(PROTOCOL) or not target.is_relative_to(PROTOCOL):
        return False
    own, other = layer_in_protocol(path), layer_in_protocol(target)
    return own is not None and other is not None and own < other


def is_test(path: Path) -> bool:
    return path.stem.endswith(("_test", "_fuzz"))


def locate(root: Path, includer: Path, name: str) -> Path | None:
    """The file of ours that an include names, relative to the root."""
    bases = [str(includer.parent), *INCLUDE_PATHS]
    candidates = (Path(os.path.normpath(f"{base}/{name}")) for base in bases)
    return next((path for path in candidates if (root / path).is_file()), None)


def check_file(root: Path, path: Path, folder: str) -> Iterator[str]:
    decides = folder in DECISIONS and not is_test(path)
    for number, line in enumerate((root / path).read_text().splitlines(), 1):
        outside = None
        if include := INCLUDE.match(line):
            if target := locate(root, path, include[2]):
                if folder_of(target) not in ORDER[:ORDER.index(folder) + 1]:
                    yield f"{path}:{number}: {folder} includes {target}, which is not below it"
                elif points_upwards_in_protocol(path, target):
                    yield f"{path}:{number}: it includes {target}, which is above it in PROTOCOL_ORDER"
            elif include[1] == "<" and OUTSIDE_HEADER.match(include[2]):
                outside = include[2]
        elif call := OUTSIDE_CALL.search(line.partition("//")[0]):
            outside = call[0]
        if decides and outside:
            yield f"{path}:{number}: {folder} only decides, and so cannot use {outside}"


def check(root: Path) -> Iterator[str]:
    for top in sorted({Path(folder).parts[0] for folder in ORDER}):
        for file in sorted(file for file in (root / top).rglob("*") if file.suffix in SOURCE):
            path = file.relative_to(root)
            if path.is_relative_to(PROTOCOL) and layer_in_protocol(path) is None:
                yield f"{path}: it has no place in PROTOCOL_ORDER, in scripts/check_layers.py"
            elif folder := folder_of(path):
                yield from check_file(root, path, folder)
            else:
                yield f"{path}: its folder has no place in ORDER, in scripts/check_layers.py"


if __name__ == "__main__":
    findings = list(check(Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).parents[1]))
    sys.exit("\n".join(findings) or None)
