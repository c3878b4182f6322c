"""Real disks that rot, cannot read or fill up."""

import os
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from data_files import changed_blocks, flip_bit, overwrite, read_data
from harness import BUILD, CommandFailed, Teller, tally, wait_for

MEMBERS = ["h1", "h2", "h3"]


def replicas_are_equal(cluster, vm):
    replicas = [cluster.get(f"/v1/hosts/{host}/replicas/{vm}", patience=30) for host in MEMBERS]
    return all(one["stable"] and one["digests"] == replicas[0]["digests"] for one in replicas)


@pytest.mark.parametrize("host, space", [("h1", "disk"), ("h2", "memory")])
def test_the_scrub_finds_rot_and_a_peer_repairs_it(start_cluster, host, space):
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("vm", guest="probe", memory_mib=8, disk_mib=1, hosts=MEMBERS)
    folder = cluster.servers[host]["data"]
    written = {}
    for image, request in (("memory", "scribble 0 100 1 4096 1"), ("disk", "write 0 0 100")):
        wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
        before = read_data(folder)
        cluster.send("vm", request)
        wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
        written[image] = changed_blocks(before)
    digest = int(cluster.send("vm", "digest 0 100"))

    file, at = written[space][len(written[space]) // 2]
    overwrite(file, at + 2000, b"rot")
    wait_for(lambda: cluster.events(kind="replica_damaged", host=host), "the scrub", timeout=90)
    cluster.wait_until_protected("vm")
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the repair")

    cluster.keel("vm", "move", "vm", to=host)
    assert cluster.send("vm", "read 0 100 100") == "0"
    assert [int(cluster.send("vm", f"digest {first} 100")) for first in (0, 100)] == [digest, digest]


def test_an_export_that_meets_rot_waits_for_the_mending_and_succeeds(start_cluster, tmp_path):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="probe", memory_mib=8, disk_mib=64, hosts=MEMBERS)
    cluster.send("vm", "scribble 0 100 1 4096 1")
    for block in range(0, 10_000, 100):  # So many that the scrub is unlikely to be first.
        cluster.send("vm", f"write {block} 0 100")
    folder = cluster.servers["h1"]["data"]
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    before = read_data(folder)
    cluster.send("vm", "write 10000 0 100")
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    written = changed_blocks(before)
    file, at = written[len(written) // 2]
    overwrite(file, at + 2000, b"rot")
    cluster.keel("vm", "export", "vm", tmp_path / "export", host="h1")
    assert cluster.events(kind="replica_damaged", host="h1")


@pytest.mark.parametrize("error", ["lasting", "passing"])
def test_a_sole_survivor_with_a_bad_page_is_refused_until_the_page_is_right(start_cluster, error):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="probe", memory_mib=8, disk_mib=1, hosts=MEMBERS)
    cluster.send("vm", "scribble 0 100 1 4096 1")
    folder = cluster.servers["h1"]["data"]
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    before = read_data(folder)
    cluster.send("vm", "write 0 0 100")
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    written = changed_blocks(before)
    digest = cluster.send("vm", "digest 0 100")

    def flip():
        file, at = written[len(written) // 2]
        flip_bit(file, at + 2000)
    cluster.dev("kill", "h2", "h3", wipe=True)
    cluster.wait_for_vm("vm", lambda vm: vm["state"] == "paused", via=["h1"])
    with ThreadPoolExecutor() as pool:
        recovery = pool.submit(cluster.recover, "vm", timeout=100)
        wait_for(lambda: cluster.events(kind="claimed", detail="forced"), "the force")
        flip()
        cluster.call("GET", "/v1/hosts/h1/replicas/vm", via=["h1"], patience=30)  # It reads every page.
        with pytest.raises(CommandFailed, match="is damaged.*try again"):
            cluster.recover("vm")
        if error == "lasting":
            with pytest.raises(CommandFailed, match="only replica is damaged.*import an export") as refusal:
                recovery.result()
            assert refusal.value.code == 3
            with pytest.raises(CommandFailed, match="start one that has, or else import an export"):
                cluster.recover("vm")
        else:
            cluster.wait_for_vm("vm", lambda vm: "its only replica" in vm["reason"], via=["h1"])
            time.sleep(2)  # For the command to see that too.
        flip()
        cluster.dev("heal")
        assert error == "lasting" or recovery.result()["state"] == "running"
    assert cluster.send("vm", "read 0 100 100") == "0"
    assert cluster.send("vm", "digest 100 100") == digest


def test_a_host_whose_disk_has_stalled_still_stops(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.dev("slow-disk", "h2", mib_per_s=0)
    cluster.send("vm", "count")
    os.kill(cluster.server("h2")["pid"], signal.SIGTERM)
    wait_for(lambda: cluster.server("h2")["state"] == "exited", "h2 to stop", timeout=30)
    cluster.dev("heal")
    cluster.dev("restart", "h2")


def spoil(cluster, host, file, offset):
    """Makes a block give EIO until it is rewritten, through the preloaded library's DiskQueue."""
    with (Path(cluster.servers[host]["data"]).parent / "disk-queue").open("r+b") as queue:
        queue.seek(24)
        queue.write(struct.pack("<Qq", file.stat().st_ino, offset))


@pytest.mark.parametrize("host, found_by", [("h2", "scrub"), ("h1", "guest"), ("h2", "start")])
def test_an_unreadable_block_is_repaired_and_costs_no_other_vm_anything(start_cluster, host, found_by):
    cluster = start_cluster(hosts=3, racks=3)
    for vm in ("other", "vm"):
        cluster.create_vm(vm, guest="probe", memory_mib=8, disk_mib=1, hosts=MEMBERS)
    cluster.send("other", "write 0 0 100")
    kept = cluster.send("other", "digest 0 100")
    cluster.send("vm", "scribble 0 100 1 4096 1")
    wait_for(lambda: replicas_are_equal(cluster, "vm") and replicas_are_equal(cluster, "other"), "the images")
    folder = cluster.servers[host]["data"]
    before = read_data(folder)
    cluster.send("vm", "write 0 0 100")
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    written = changed_blocks(before)
    digest = cluster.send("vm", "digest 0 100")
    if found_by == "guest":  # So that its runner has no copy of the block.
        cluster.keel("vm", "move", "vm", to="h3")
        cluster.keel("vm", "move", "vm", to=host)
    if found_by == "start":
        cluster.dev("kill", host)

    spoil(cluster, host, *written[len(written) // 2])
    if found_by == "start":
        cluster.dev("restart", host)
    if found_by == "guest":
        assert cluster.send("vm", "read 0 100 100") == "0"
    damaged = wait_for(lambda: cluster.events(kind="replica_damaged", host=host), "the damage", timeout=90)
    assert {event["vm"] for event in damaged} == {"vm"}
    cluster.wait_until_protected("vm")
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the repair")
    assert not cluster.events(kind="disk_failed")
    assert len(cluster.events(kind="disk_renewed", host=host)) == 1  # When it was empty.

    cluster.dev("kill", "h1")
    assert cluster.send("other", "digest 0 100") == kept
    assert cluster.send("vm", "read 0 100 100") == "0"
    assert cluster.send("vm", "digest 100 100") == digest


def test_an_unreadable_block_of_the_event_log_hides_only_its_own_events(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)

    def events():
        return cluster.call("GET", "/v1/hosts/h1/events", via=["h1"]).body.splitlines()

    log = Path(cluster.servers["h1"]["events"])
    names = (f"vm{number}" for number in range(100))
    while log.stat().st_size < 3 * 4096:
        cluster.create_vm(next(names), guest="probe", memory_mib=8, hosts=MEMBERS)
    before = events()
    spoil(cluster, "h1", log, 4096)
    after = events()
    assert set(after) <= set(log.read_bytes().splitlines())
    assert before[0] in after and before[-1] in after
    assert 0 < len([event for event in before if event not in after]) < len(before) * 0.6


def test_a_new_cluster_stores_nothing_in_the_older_format(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    for host in MEMBERS:
        cluster.get("/readyz", via=[host])
        root = Path(cluster.servers[host]["data"]) / "root-a"
        # Formats 4 and 5 store the same bytes, and a store takes one after the other.
        assert struct.unpack_from("<8sQ", root.read_bytes()) in [(b"KEELROOT", 4), (b"KEELROOT", 5)]
        wait_for(lambda: struct.unpack_from("<8sQ", root.read_bytes()) == (b"KEELROOT", 5), "format 5")


def test_only_the_owner_can_read_a_hosts_data(cluster):
    cluster.create_vm("vm", guest="probe", memory_mib=8, disk_mib=1, hosts=MEMBERS)
    data = Path(cluster.servers["h1"]["data"])
    assert list(data.glob("key-*"))
    assert {path.stat().st_mode & 0o077 for path in (data, *data.iterdir())} == {0}


class OwnDisk:
    """Restarts a host on a tmpfs that only it has."""

    def __init__(self, cluster, host):
        script = Path(cluster.servers[host]["data"]).parent / "run"
        mounting = ("exec unshare --mount sh -ec 'mount -t tmpfs -o size=4g keel data; "
                    "keeld init-disk --config keeld.toml; exec \"$@\"' - keeld")
        script.write_text(script.read_text().replace("exec keeld", mounting))
        cluster.dev("restart", host)
        cluster.get("/readyz", via=[host])
        self.pid = cluster.server(host)["pid"]
        self.folder = Path(f"/proc/{self.pid}/cwd/data")

    def resize(self, size):
        subprocess.run(["nsenter", f"--target={self.pid}", "--mount", "--wd", "mount", "--no-canonicalize",
                        "--options-source=disable", "-o", f"remount,size={size}", "keel", "data"], check=True)

    def fill(self):
        self.resize(shutil.disk_usage(self.folder).used + (128 << 20))
        with pytest.raises(OSError, match="No space"), open(self.folder / "ballast", "wb") as ballast:
            while True:
                ballast.write(bytes(1 << 20))


@pytest.mark.network_faults  # For its user namespace.
@pytest.mark.parametrize("full", [["h1"], MEMBERS], ids=["the primary's", "all"])
def test_a_full_disk_refuses_new_vms_loses_nothing_and_recovers(start_cluster, full):
    cluster = start_cluster(hosts=3, racks=3)
    disks = [OwnDisk(cluster, host) for host in full]
    cluster.create_vm("teller", hosts=MEMBERS)
    cluster.create_vm("writer", guest="probe", memory_mib=64, hosts=MEMBERS)
    with Teller(cluster, "teller") as teller, ThreadPoolExecutor() as pool:
        for disk in disks:
            disk.fill()
        writing = pool.submit(cluster.send, "writer", "scribble 0 12000 1 4096 1", timeout=90)
        cluster.wait_for_vm("writer", lambda vm: not vm["protected"])
        troubled = [{"host": host, "trouble": "its disk is full"} for host in full]
        wait_for(lambda: cluster.keel("status")["hosts"]["troubled"] == troubled, "status to say why")
        # A primary refuses at once. The controller may choose a full backup until its next survey.
        for hosts, survey_s in (("h1,h2,h3", 0), (None, 2)):
            time.sleep(survey_s)
            with pytest.raises(CommandFailed, match="full") as refusal:
                cluster.keel("vm", "create", "new", program=BUILD / "guests/settle", hosts=hosts)
            assert refusal.value.code == 3
        if full != MEMBERS:
            assert writing.result() == "0"
            teller.wait_for_progress()

        for disk in disks:
            disk.resize("4g")
        assert writing.result() == "0"
        teller.wait_for_progress()
    assert tally(cluster, teller).exactly_once()
    wait_for(lambda: replicas_are_equal(cluster, "writer"), "the replicas to catch up")
    cluster.create_vm("new")


@pytest.mark.parametrize("twins", ["lost", "kept"])
def test_a_frame_that_is_damaged_in_the_instant_of_a_power_cut_is_missed(start_cluster, twins):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.dev("kill", "h3")
    cluster.send("vm", "count")
    # Only the newest frame is to be damaged. h2 writes one when h3 is marked, and a probe a second later.
    wait_for(lambda: cluster.events(kind="member_out", host="h1"), "h3 to be marked")
    time.sleep(0.25)
    folder = Path(cluster.servers["h2"]["data"])
    before = read_data(folder)
    cluster.send("vm", "count")
    replicas = cluster.get("/v1/vms/vm", via=["h1"])["replicas"] if twins == "kept" else []
    cluster.dev("kill", "h2")
    cluster.dev("kill", "h1")
    for file, offset in changed_blocks(before):
        overwrite(file, offset, b"rot" * 20)
    if twins == "lost":
        os.truncate(folder / "acknowledged", 4096)
    cluster.dev("restart", "h2")
    wait_for(lambda: len(cluster.events(kind="host_ready", host="h2")) == 2, "h2 to start")
    renewed = cluster.events(kind="disk_renewed", host="h2")[1:]  # The first was when it was empty.
    if not renewed and not cluster.events(kind="replica_damaged", host="h2"):
        assert twins == "kept"
        [acknowledged] = [one["durable"] for one in replicas if one["host"] == "h2"]
        [replica] = cluster.get("/v1/hosts/h2/report", via=["h2"])["replicas"]
        if replica["copying"]:  # The scrub has just found the damage.
            wait_for(lambda: cluster.events(kind="replica_damaged", host="h2"), "the report")
        else:
            assert replica["last"]["number"] >= acknowledged
    cluster.dev("restart", "h3")  # It lacks the frame, so the VM can go on only from what h2 has mended.
    time.sleep(3)
    cluster.dev("restart", "h1")
    assert cluster.send("vm", "count") == "3"
    cluster.wait_for_vm("vm", lambda vm: vm["protected"])
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the replicas to be equal")


def test_a_create_goes_elsewhere_if_its_hosts_disk_has_just_hung(start_cluster):
    cluster = start_cluster(hosts=4, stand_ins=True)
    cluster.create_vm("first", hosts=MEMBERS)  # So the emptiest host is h4.
    cluster.dev("slow-disk", "h4", mib_per_s=0)
    program = (BUILD / "guests/settle").read_bytes()
    created = cluster.call("PUT", "/v1/vms/new?memory_mib=16", program, via=["h1"], patience=9, timeout=9)
    assert created.status == 201
    cluster.dev("heal")
    cluster.wait_until_protected("new")
    assert cluster.keel("status")["unexplained"] == []
