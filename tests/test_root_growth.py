"""A disk with a root can grow."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUILD, CommandFailed, wait_for
from test_vm_metrics import metrics

MIB = 1 << 20


def filer_root(folder):
    (folder / "data").mkdir(parents=True)
    shutil.copy(BUILD / "guests/filer", folder)
    return folder


def check_disk(cluster, vm, export):
    cluster.keel("vm", "export", vm, export)
    subprocess.run(["/sbin/e2fsck", "-fn", export / "disk.img"], check=True)


def disk_metrics(cluster, vm):
    def read():
        found = metrics(cluster, cluster.wait_until_protected(vm)["primary"], vm)
        return "disk_free_bytes" in found and found
    return wait_for(read, "the disk's metrics")


def test_a_full_disk_grows_at_the_next_restart_that_passes(cluster, tmp_path):
    c, root = cluster, filer_root(tmp_path / "root")
    c.keel("vm", "create", "vm", root=root, program="/filer", memory=16, disk=8, kind="worker")
    first = c.send("vm", "fill /data/first")
    c.keel("vm", "grow", "vm", disk=20)
    assert c.send("vm", "fill /data/second") == "0"
    c.wait_for_vm("vm", lambda vm: vm["program"] and vm["program"]["outgrown"])
    wait_for(lambda: disk_metrics(c, "vm")["disk_free_bytes"] == 0, "a full disk")
    c.keel("vm", "restart", "vm", program="/filer")
    assert 11 * MIB < int(c.send("vm", "fill /data/second")) <= 12 * MIB

    c.keel("vm", "grow", "vm", disk=24)
    (root / "large").write_bytes(b"x" * 6 * MIB)
    with pytest.raises(CommandFailed, match="no room"):
        c.keel("vm", "restart", "vm", program="/filer", root=root)
    assert c.send("vm", "size /data/first") == first
    c.keel("vm", "grow", "vm", disk=32)
    with pytest.raises(CommandFailed, match="keeps its old program"):
        c.keel("vm", "restart", "vm", "--program", "/filer", "--", "abort")
    c.keel("vm", "restart", "vm", program="/filer", root=root)
    assert 5 * MIB < int(c.send("vm", "fill /data/third")) <= 6 * MIB
    check_disk(c, "vm", tmp_path / "export")


def test_the_old_release_gets_the_disk_that_a_failed_restart_has_grown(cluster, tmp_path):
    c, root = cluster, filer_root(tmp_path / "root")
    c.keel("vm", "create", "vm", root=root, program="/filer", memory=16, disk=8, kind="worker")
    c.keel("vm", "grow", "vm", disk="40G")
    c.send("vm", "size /filer")  # So it has its handler for SIGTERM.
    (root / "parting").write_text("The old program's is in its way, but only after the rehearsal.")
    with pytest.raises(CommandFailed, match="keeps its old program: it was started afresh"):
        c.keel("vm", "restart", "vm", program="/filer", root=root)
    assert c.send("vm", "read /parting") == "x"
    wait_for(lambda: disk_metrics(c, "vm")["disk_size_bytes"] == 40 << 30, "the whole disk")
    assert not c.vm("vm")["program"]["outgrown"]


def test_a_small_vm_gets_a_large_disk_while_its_primary_dies(cluster, tmp_path):
    c, declared = cluster, tmp_path / "vms.toml"
    filer_root(tmp_path / "root")
    for disk in (8, 200):
        declared.write_text('[[vm]]\nname = "vm"\nroot = "root"\nprogram = "/filer"\nkind = "worker"\n'
                            f"memory = 16\ndisk = {disk}\n")
        c.keel("apply", declared, yes=True, watch=0)
        wait_for(lambda: disk_metrics(c, "vm")["disk_size_bytes"] == disk * MIB, "the declared size")
        first = c.send("vm", "fill /data/first") if disk == 8 else c.send("vm", "size /data/first")

    primary = c.wait_until_protected("vm")["primary"]
    c.keel("vm", "grow", "vm", disk="40G")
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(c.call, "POST", "/v1/vms/vm/restart?program=/filer&request=r", patience=60,
                              timeout=90, via=[host for host in c.hosts if host != primary])
        wait_for(lambda: len(c.events(kind="restarted")) > 1, "the new program to be loaded")
        c.dev("kill", primary)
        assert restart.result().status == 200
    c.dev("restart", primary)
    assert c.send("vm", "size /data/first") == first and int(first) > 5 * MIB
    wait_for(lambda: disk_metrics(c, "vm")["disk_free_bytes"] > 39 << 30, "the room")
    check_disk(c, "vm", tmp_path / "export")
