"""An export needs no room on its host's disk, however its VM writes meanwhile."""

import itertools
import os
import struct
import zlib
from contextlib import ExitStack, closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from harness import wait_for
from test_disks import MEMBERS, OwnDisk, replicas_are_equal
from test_restart import repeating

PAGES = 50 * 1024  # 200 MiB.
AT_ONCE = 1024
HEADER = struct.Struct("<HHIQ")  # Of a patch: its space and kind, its payload's size, its page and its sum.


def overwrite(cluster, part, seed):
    first = part * AT_ONCE % PAGES
    request = f"scribble {first} {first + AT_ONCE} 1 4096 {seed}"
    assert cluster.send("vm", request, patience=30, timeout=90) == "0"


def read_export(cluster, after_page=lambda count: None):
    pages = {}
    with closing(HTTPSConnection(cluster.servers["h1"]["address"], context=cluster.tls)) as connection:
        connection.request("GET", "/v1/hosts/h1/replicas/vm/export")
        response = connection.getresponse()
        assert response.status == 200, response.read()
        while header := response.read(HEADER.size):
            kind, size, page, _ = HEADER.unpack(header)
            assert (kind, page) not in pages
            pages[kind, page] = zlib.crc32(response.read(size))
            after_page(len(pages))
    return response.headers["Keel-Checkpoint"], pages


@pytest.mark.network_faults  # For its user namespace.
@pytest.mark.parametrize("size, read_for_each_write", [("500m", 1500), ("4g", 1)], ids=["full", "stalled"])
def test_an_export_has_one_instant_of_a_vm_that_overwrites_itself(start_cluster, tmp_path, size,
                                                                  read_for_each_write):
    """On the full disk the client just keeps up. On the other it stalls, until all of the VM has changed."""
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    OwnDisk(cluster, "h1").resize(size)
    cluster.create_vm("vm", guest="probe", memory_mib=256, hosts=MEMBERS)
    parts = PAGES // AT_ONCE
    for part in range(2 * parts):
        overwrite(cluster, part, part)
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    quiet = read_export(cluster)
    assert len(quiet[1]) > PAGES

    def write_from_the_end(count):
        turn, rest = divmod(count, read_for_each_write)
        if rest == 0 and turn <= 2 * parts:
            overwrite(cluster, -turn, 1000 + turn)
    assert read_export(cluster, write_from_the_end) == quiet

    with repeating(lambda _, turn: overwrite(cluster, turn * 7, 2000 + turn)):
        saved = cluster.keel("vm", "export", "vm", tmp_path / "backup", host="h1")
    assert saved["checkpoint"] > int(quiet[0])
    for image in (tmp_path / "backup").iterdir():
        image.unlink()


def test_pages_that_wait_for_a_slow_client_are_not_on_the_disk_in_clear(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="probe", memory_mib=256, hosts=MEMBERS)
    parts = PAGES // AT_ONCE
    for part in range(parts):
        overwrite(cluster, part, part)
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    descriptors = Path(f"/proc/{cluster.server('h1')['pid']}/fd")
    turns = itertools.count()

    def spooled():
        turn = next(turns)
        overwrite(cluster, -turn, 1000 + turn)
        for link in descriptors.iterdir():
            with suppress(FileNotFoundError), ExitStack() as stack:
                if "/data/#" in os.readlink(link) and link.stat().st_size > 1 << 20:
                    return stack.enter_context(link.open("rb")).read(20_000)[-64:]

    with closing(HTTPSConnection(cluster.servers["h1"]["address"], context=cluster.tls)) as connection:
        connection.request("GET", "/v1/hosts/h1/replicas/vm/export")
        response = connection.getresponse()
        on_disk = wait_for(spooled, "pages in a temporary file", timeout=120)
        assert response.read().find(on_disk) == -1
