"""What operators, tools and limits do to the folders of a running host."""

import resource
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, Teller, tally, wait_for
from open_bugs import open_bug

MEMBERS = ["h1", "h2", "h3"]
SECONDS_TO_NOTICE = 10


def shell(cluster, host, command):
    """Runs in the folder that holds the host's `data` and `log`."""
    subprocess.run(["sh", "-ec", command], cwd=Path(cluster.servers[host]["data"]).parent, check=True)


def restart_with(cluster, host, wrapper):
    script = Path(cluster.servers[host]["data"]).parent / "run"
    script.write_text(script.read_text().replace("exec keeld", f"exec {wrapper} keeld"))
    cluster.dev("restart", host)
    cluster.get("/readyz", via=[host])


def restart_with_mounts(cluster, host, mounts):
    restart_with(cluster, host, f"unshare --mount sh -ec '{mounts}; exec \"$@\"' -")
    return in_mounts_of(cluster, host)


def in_mounts_of(cluster, host):
    """Returns a function that runs a command where the host's mounts can be seen."""
    pid = cluster.server(host)["pid"]
    return lambda command: subprocess.run(
        ["nsenter", f"--target={pid}", "--mount", "--wd", "sh", "-ec", command], check=True)


def wait_for_new_lives(cluster, hosts):
    for host in hosts:
        [failure, *_] = wait_for(lambda: cluster.events(kind="disk_failed", host=host),
                                 f"{host} to notice", SECONDS_TO_NOTICE)
        wait_for(lambda: cluster.events(kind="host_ready", host=host)[-1]["time_ns"] > failure["time_ns"],
                 f"{host} to return")
    cluster.wait_until_protected("vm")


def survives_on(cluster, teller, hosts):
    """Crashes every host and brings back these, so that only their folders can hold what was confirmed."""
    for host in MEMBERS:
        cluster.dev("kill", host, only_daemon=True)
    for host in hosts:
        cluster.dev("restart", host)
    teller.wait_for_progress()
    cluster.dev("heal")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    yield cluster
    for host in MEMBERS:
        shell(cluster, host, "rm -rf old gone; mkdir -p data")


@pytest.mark.parametrize("hosts, mistake", [
    (["h2", "h3"], "rm data/*"),
    (MEMBERS, "rm -r data"),
    (MEMBERS, "mv data gone; mv old data"),
    (["h1"], "mv old/data data"),
    (["h1"], "cp old/* data"),
    (["h2"], "truncate -s 0 data/data"),
])
def test_files_that_go_from_under_busy_hosts_are_missed_and_nothing_is_lost(cluster, hosts, mistake):
    cluster.create_vm("vm", hosts=MEMBERS)
    with Teller(cluster, "vm") as teller:
        for host in hosts:
            shell(cluster, host, "cp -a data old")
        teller.wait_for_progress(20)
        for host in hosts:
            shell(cluster, host, mistake)
        wait_for_new_lives(cluster, hosts)
        teller.wait_for_progress()
        survives_on(cluster, teller, (hosts + ["h3"])[:2])
    assert tally(cluster, teller).exactly_once()


@pytest.mark.parametrize("mistake", ["rm data/*", "cp -a old/* data"])
def test_an_idle_host_misses_its_files_too(cluster, mistake):
    cluster.create_vm("vm", hosts=MEMBERS)
    shell(cluster, "h2", "cp -a data old")
    with Teller(cluster, "vm") as teller:
        teller.wait_for_progress()
    shell(cluster, "h2", mistake)
    wait_for_new_lives(cluster, ["h2"])
    with Teller(cluster, "vm", name="later") as later:
        survives_on(cluster, later, ["h2", "h3"])
    assert tally(cluster, teller, later).exactly_once()


def test_hosts_that_are_stopped_as_their_files_go_put_them_back_first(cluster):
    cluster.create_vm("vm", hosts=MEMBERS)
    with Teller(cluster, "vm") as teller:
        teller.wait_for_progress()
    pids = " ".join(str(cluster.server(host)["pid"]) for host in MEMBERS)
    shell(cluster, "h1", f"rm ../h[123]/data/*; kill {pids}")
    wait_for(lambda: all(cluster.server(host)["state"] == "exited" for host in MEMBERS), "the hosts to stop")
    for host in MEMBERS:
        cluster.dev("restart", host)
    with Teller(cluster, "vm", name="later") as later:
        later.wait_for_progress()
    assert tally(cluster, teller, later).exactly_once()


@pytest.mark.network_faults  # For its user namespace.
@pytest.mark.parametrize("mistake", ["umount --no-canonicalize --lazy data",
                                     "mount --no-canonicalize -t tmpfs other data"])
def test_a_volume_that_is_unmounted_or_mounted_over_is_missed(cluster, mistake):
    on_h1 = restart_with_mounts(cluster, "h1", "rm data/*; mount -t tmpfs keel data")
    cluster.create_vm("vm", hosts=MEMBERS)
    with Teller(cluster, "vm") as teller:
        on_h1(mistake)
        wait_for_new_lives(cluster, ["h1"])
        on_h1("test -s data/data && test -s data/key-*")
        cluster.dev("kill", "h2")
        teller.wait_for_progress()
        cluster.dev("heal")
    assert tally(cluster, teller).exactly_once()


@pytest.mark.network_faults  # For its user namespace.
def test_volumes_that_are_mounted_late_keep_their_stores(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", hosts=MEMBERS)
    with Teller(cluster, "vm") as teller:
        teller.wait_for_progress()
    for host in MEMBERS:
        cluster.dev("kill", host)
        shell(cluster, host, "mv data volume; mkdir data")
    on_hosts = [restart_with_mounts(cluster, host, "true") for host in MEMBERS]
    cluster.create_vm("meanwhile", hosts=MEMBERS)  # So that the stores in the bare folders are not empty.
    for on_host in on_hosts:
        on_host("mount --no-canonicalize --bind volume data")
    with Teller(cluster, "vm", name="later") as later:
        later.wait_for_progress()
    assert tally(cluster, teller, later).exactly_once()
    cluster.wait_until_protected("meanwhile")
    for host in MEMBERS:
        shell(cluster, host, "test $(ls volume/key-* | wc -l) = 2 && ! ls -d volume/set-aside-*")


@pytest.mark.network_faults  # For its user namespace.
def test_a_vm_on_the_bare_folders_and_one_on_the_late_volumes_both_go_on(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    confirmed = int(cluster.send("vm", "count"))
    for host in MEMBERS:
        cluster.dev("kill", host)
        shell(cluster, host, "mv data volume; mkdir data")
    on_hosts = [restart_with_mounts(cluster, host, "true") for host in MEMBERS]
    cluster.create_vm("meanwhile", guest="probe", memory_mib=16, hosts=MEMBERS)
    cluster.send("meanwhile", "scribble 0 2000 1 4096 1")
    digest = cluster.send("meanwhile", "digest 0 2000")
    for on_host in on_hosts:
        on_host("mount --no-canonicalize --bind volume data")
    assert int(cluster.send("vm", "count", patience=20)) == confirmed + 1
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        shell(cluster, host, "! ls data/key-*; mv data old; mv volume data")
    cluster.dev("restart", *MEMBERS)
    assert cluster.send("meanwhile", "digest 0 2000", patience=20) == digest
    cluster.wait_until_protected("meanwhile")
    assert not cluster.events(kind="replica_damaged")


@pytest.mark.network_faults  # For its user namespace.
def test_a_replica_that_did_not_fit_is_moved_when_the_volume_is_mounted_again(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    confirmed = int(cluster.send("vm", "count"))
    cluster.dev("kill", *MEMBERS)
    to_volume = "mkdir volume; mount -t tmpfs -o size=200m keel volume; mv data/* volume"
    on_hosts = [restart_with_mounts(cluster, host, to_volume) for host in MEMBERS]
    cluster.create_vm("meanwhile", guest="probe", memory_mib=16, hosts=MEMBERS)
    cluster.send("meanwhile", "scribble 0 2000 1 4096 1")
    digest = cluster.send("meanwhile", "digest 0 2000")

    def on_all(command):
        lives = {host: len(cluster.events(kind="host_ready", host=host)) for host in MEMBERS}
        for on_host in on_hosts:
            on_host(command)
        wait_for(lambda: all(len(cluster.events(kind="host_ready", host=host)) > lives[host]
                             for host in MEMBERS), "new lives", 30)
    mount = "mount --no-canonicalize --bind volume data"
    on_all(f"fallocate -l $(($(df -B1 --output=avail volume | tail -1) - 4000000)) volume/ballast; {mount}")
    for host in MEMBERS:
        shell(cluster, host, "grep -q 'meanwhile stays under the mount' output.log")
    on_all("rm volume/ballast; umount --no-canonicalize --lazy data")
    assert cluster.send("meanwhile", "digest 0 2000", patience=20) == digest
    on_all(mount)
    assert int(cluster.send("vm", "count", patience=20)) == confirmed + 1
    assert cluster.send("meanwhile", "digest 0 2000", timeout=10) == digest


@open_bug("late-mount-sets-the-real-store-aside, with no room on the volume")
@pytest.mark.network_faults  # For its user namespace.
def test_a_vm_that_did_not_fit_on_the_late_volumes_goes_on_once_there_is_room(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.dev("kill", *MEMBERS)
    to_volume = "mkdir volume; mount -t tmpfs -o size=200m keel volume; mv data/* volume"
    on_hosts = [restart_with_mounts(cluster, host, to_volume) for host in MEMBERS]
    cluster.create_vm("meanwhile", guest="probe", memory_mib=16, hosts=MEMBERS)
    cluster.send("meanwhile", "scribble 0 2000 1 4096 1")
    fill = "fallocate -l $(($(df -B1 --output=avail volume | tail -1) - 4000000)) volume/ballast"
    wait_for_a_life_after(cluster, MEMBERS, f"{fill}; mount --no-canonicalize --bind volume data")
    for on_host in on_hosts:
        on_host("rm volume/ballast")
    assert cluster.send("meanwhile", "digest 0 2000", timeout=4)


@open_bug("late-mount-sets-the-real-store-aside, with the volume mounted at the next start")
@pytest.mark.network_faults  # For its user namespace.
def test_a_vm_on_the_bare_folders_goes_on_when_its_hosts_start_with_their_volumes(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    confirmed = int(cluster.send("vm", "count"))
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        restart_with_mounts(cluster, host, "mkdir volume; mount --no-canonicalize --bind volume data")
    assert int(cluster.send("vm", "count", patience=5)) == confirmed + 1


@pytest.mark.network_faults  # For its user namespace.
@pytest.mark.parametrize("copier", [
    "keel", pytest.param("cp", marks=open_bug("late-mount-over-own-copy, with the operator's copy"))])
def test_a_store_that_was_copied_to_a_volume_does_not_return_when_that_is_late(start_cluster, copier):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.send("vm", "count")
    mount = "mount --no-canonicalize --bind volume data"
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        shell(cluster, host, "cp -a data volume" if copier == "cp" else "mkdir volume")
    on_hosts = [restart_with_mounts(cluster, host, mount if copier == "cp" else "true") for host in MEMBERS]
    if copier == "keel":
        for on_host in on_hosts:
            on_host(mount)
        wait_for_new_lives(cluster, MEMBERS)
    confirmed = [int(cluster.send("vm", "count", patience=20)) for _ in range(3)][-1]
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        shell(cluster, host, f"sed -i 's/{mount}/true/' run")
    cluster.dev("restart", *MEMBERS)
    for host in MEMBERS:
        cluster.get("/readyz", via=[host])
    for host in MEMBERS:
        in_mounts_of(cluster, host)(mount)
    wait_for(lambda: all(len(cluster.events(kind="disk_failed", host=host)) > (copier == "keel")
                         for host in MEMBERS), "all to notice")
    for host in MEMBERS:
        cluster.get("/readyz", via=[host])
        assert not list(Path(cluster.servers[host]["data"]).parent.glob("volume/set-aside-*"))
    assert int(cluster.send("vm", "count", patience=20)) == confirmed + 1


def wait_for_a_life_after(cluster, hosts, command):
    lives = {host: len(cluster.events(kind="host_ready", host=host)) for host in hosts}
    for host in hosts:
        in_mounts_of(cluster, host)(command)
    wait_for(lambda: all(len(cluster.events(kind="host_ready", host=host)) > lives[host] for host in hosts),
             "new lives", 30)


def start_on_volumes(start_cluster):
    """Each start of a host mounts its volume first."""
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    for host in MEMBERS:
        restart_with_mounts(cluster, host, "mkdir -p volume; mount --no-canonicalize --bind volume data")
        shell(cluster, host, "rm data/*")
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.wait_until_protected("vm")
    return cluster


@open_bug("unmount-then-reboot")
@pytest.mark.network_faults  # For its user namespace.
def test_a_store_that_was_unmounted_does_not_return_at_the_next_boot(start_cluster):
    cluster = start_on_volumes(start_cluster)
    wait_for_a_life_after(cluster, MEMBERS, "umount --no-canonicalize --lazy data")
    confirmed = int(cluster.send("vm", "count", patience=20))
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        volume = Path(cluster.servers[host]["data"]).parent / "volume"
        assert not list(volume.glob("key-*"))
        shell(cluster, host, "test -s volume/set-aside-*/key-*")
    cluster.dev("restart", *MEMBERS)
    for host in MEMBERS:
        cluster.get("/readyz", via=[host])
    for host in MEMBERS:
        in_mounts_of(cluster, host)("umount --no-canonicalize --lazy data")
    assert int(cluster.send("vm", "count", patience=30)) == confirmed + 1


@pytest.mark.network_faults  # For its user namespace.
def test_a_shutdown_that_unmounts_the_volumes_first_leaves_the_stores_on_them(start_cluster):
    cluster = start_on_volumes(start_cluster)
    confirmed = int(cluster.send("vm", "count"))
    for host in MEMBERS:
        pid = cluster.server(host)["pid"]
        in_mounts_of(cluster, host)(f"umount --no-canonicalize --lazy data; kill {pid}")
    wait_for(lambda: all(cluster.server(host)["state"] == "exited" for host in MEMBERS), "all to stop", 30)
    second_stores = [host for host in MEMBERS if list(Path(cluster.servers[host]["data"]).glob("key-*"))]
    cluster.dev("restart", *MEMBERS)
    assert int(cluster.send("vm", "count", patience=20)) == confirmed + 1
    if second_stores:  # A mark on the test would excuse a wrong answer too.
        pytest.xfail("unmount-remount-late")


@pytest.mark.network_faults  # For its user namespace.
def test_no_store_stays_under_a_mount_on_a_full_disk(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    on_h1 = restart_with_mounts(cluster, "h1", "mkdir disk volume; mount -t tmpfs -o nr_inodes=50 keel disk; "
                                               "mount --no-canonicalize --bind disk data")
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.wait_until_protected("vm")
    on_h1("touch $(seq -f disk/ballast%g 50) 2>/dev/null || true")
    wait_for_a_life_after(cluster, ["h1"], "mount --no-canonicalize --bind volume data")
    on_h1("! ls disk/key-* && ! ls disk/root-* && test -s disk/_data && cmp disk/_key-* data/key-*")


@pytest.mark.network_faults  # For its user namespace.
def test_what_an_earlier_start_left_in_the_bare_folder_does_not_displace_the_volume(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.dev("kill", "h1")
    shell(cluster, "h1", "mv data bare; mkdir data")
    cluster.dev("restart", "h1")
    wait_for(lambda: len(cluster.events(kind="members_changed")) > 1, "the refill")
    cluster.wait_until_protected("vm")
    cluster.dev("kill", "h3")
    confirmed = int(cluster.send("vm", "count"))
    cluster.dev("kill", "h1", "h2")
    shell(cluster, "h1", "mv data volume; mv bare data")
    restart_with_mounts(cluster, "h1", "true")("mount --no-canonicalize --bind volume data")
    wait_for(lambda: cluster.events(kind="disk_failed", host="h1"), "h1 to notice")
    cluster.dev("restart", "h2", "h3")
    assert int(cluster.send("vm", "count", patience=20)) == confirmed + 1
    shell(cluster, "h1", "! ls volume/set-aside-*")


@pytest.mark.network_faults  # For its user namespace.
def test_volumes_that_are_mounted_once_their_hosts_have_been_refilled_displace_nothing(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    on_hosts = []
    for host in MEMBERS:
        on_hosts.append(restart_with_mounts(cluster, host, "mv data volume; mkdir data"))
        wait_for(lambda: len(cluster.events(kind="members_changed")) > len(on_hosts), "the refill")
        cluster.wait_until_protected("vm")
    confirmed = int(cluster.send("vm", "count"))
    for on_host in on_hosts:
        on_host("mount --no-canonicalize --bind volume data")
    wait_for(lambda: all(cluster.events(kind="disk_failed", host=host) for host in MEMBERS), "all to notice")
    assert int(cluster.send("vm", "count", patience=20)) == confirmed + 1


@pytest.mark.network_faults  # For its user namespace.
def test_a_late_volume_is_taken_up_for_the_vm_that_could_not_refill_the_folder(start_cluster):
    cluster = start_cluster(hosts=4, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    cluster.create_vm("other", guest="counter", hosts=["h3", "h4", "h1"])
    confirmed = int(cluster.send("vm", "count"))
    cluster.dev("kill", "h2")
    cluster.dev("kill", "h1")
    on_h1 = restart_with_mounts(cluster, "h1", "mv data volume; mkdir data")
    wait_for(lambda: len(cluster.events(kind="members_changed", vm="other")) > 1, "the refill")
    on_h1("mount --no-canonicalize --bind volume data")
    wait_for(lambda: cluster.events(kind="disk_failed", host="h1"), "h1 to notice")
    cluster.dev("restart", "h2")
    assert int(cluster.send("vm", "count", patience=20)) == confirmed + 1
    shell(cluster, "h1", "! ls volume/set-aside-*")


@pytest.mark.network_faults  # For its user namespace.
def test_another_hosts_store_that_is_mounted_over_the_folder_is_not_taken_up(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    on_h1 = restart_with_mounts(cluster, "h1", "true")
    cluster.wait_until_protected("vm")
    shell(cluster, "h1", f"cp -a {cluster.servers['h2']['data']} stranger")
    lives = len(cluster.events(kind="host_ready", host="h1"))
    on_h1("mount --no-canonicalize --bind stranger data")
    wait_for(lambda: len(cluster.events(kind="host_ready", host="h1")) > lives, "h1 to return")
    cluster.wait_until_protected("vm")
    shell(cluster, "h1", "test -s stranger/set-aside-*/key-* && cmp data/set-aside-*/key-* stranger/key-*")


def fill_most_of_a_volume(start_cluster):
    """Leaves h1 less free room than its store takes."""
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    on_h1 = restart_with_mounts(cluster, "h1", "rm data/*; mount -t tmpfs -o size=200m keel data")
    cluster.create_vm("vm", guest="probe", memory_mib=8, disk_mib=16, hosts=MEMBERS)
    cluster.send("vm", "scribble 0 100 1 4096 1")
    for block in range(0, 3000, 100):
        cluster.send("vm", f"write {block} 0 100")
    cluster.wait_until_protected("vm")
    on_h1("fallocate -l $(($(df -B1 --output=avail data | tail -1) - 4000000)) data/ballast")
    return cluster, on_h1


@pytest.mark.network_faults  # For its user namespace.
@pytest.mark.parametrize("mistake", ["rm data/data", "mv data/data data/elsewhere"])
def test_files_are_put_back_where_a_second_copy_does_not_fit(start_cluster, mistake):
    cluster, on_h1 = fill_most_of_a_volume(start_cluster)
    digest = cluster.send("vm", "digest 0 100")
    on_h1(mistake)
    wait_for(lambda: len(cluster.events(kind="host_ready", host="h1")) == 3, "h1 to return")
    on_h1("rm data/ballast")
    cluster.wait_until_protected("vm")
    cluster.keel("vm", "move", "vm", to="h1")
    assert cluster.send("vm", "read 2900 100 100") == "0"
    assert cluster.send("vm", "digest 100 100") == digest
    assert not cluster.events(kind="replica_damaged")


@open_bug("remount-needs-double-room")
@pytest.mark.network_faults  # For its user namespace.
def test_a_host_returns_when_its_volume_does_though_that_cannot_hold_two_stores(start_cluster):
    cluster, on_h1 = fill_most_of_a_volume(start_cluster)
    on_h1("mkdir volume; mount --no-canonicalize --bind data volume; umount --no-canonicalize --lazy data")
    wait_for(lambda: len(cluster.events(kind="host_ready", host="h1")) == 3, "h1 to use the bare folder")
    on_h1("mount --no-canonicalize --bind volume data")
    try:
        wait_for(lambda: len(cluster.events(kind="host_ready", host="h1")) == 4, "h1 to use the volume", 5)
    finally:
        on_h1("rm data/ballast")


def test_a_host_does_not_exit_with_the_only_copy_of_its_files(cluster):
    cluster.create_vm("vm", hosts=MEMBERS)
    pid = cluster.server("h1")["pid"]
    usual = resource.prlimit(pid, resource.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
    shell(cluster, "h1", f"rm data/data; kill {pid}")
    output = Path(cluster.servers["h1"]["data"]).parent / "output.log"
    wait_for(lambda: "not exiting" in output.read_text(), "h1 to say why it stays")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, usual)
    wait_for(lambda: cluster.server("h1")["state"] == "exited", "h1 to stop")
    cluster.dev("restart", "h1")
    cluster.wait_until_protected("vm")
    assert len(cluster.events(kind="disk_renewed", host="h1")) == 1  # When it was empty.
    assert not cluster.events(kind="replica_damaged")


@pytest.mark.parametrize("closed", ["<&-", ">&- 2>&-"])
def test_a_host_with_a_standard_stream_closed_runs_guests(start_cluster, closed):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    restart_with(cluster, "h2", closed)
    cluster.create_vm("vm", guest="probe", memory_mib=8, hosts=MEMBERS)
    cluster.send("vm", "scribble 0 100 1 4096 1")
    digest = cluster.send("vm", "digest 0 100")
    cluster.keel("vm", "move", "vm", to="h2")
    assert cluster.send("vm", "digest 0 100") == digest
    assert not cluster.events(kind="runner_failed")


def test_a_disk_that_fails_for_a_while_returns_to_service_by_itself(cluster):
    cluster.create_vm("vm", hosts=MEMBERS)
    pid = cluster.server("h1")["pid"]
    with Teller(cluster, "vm") as teller:
        usual = resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        cluster.wait_for_vm("vm", lambda vm: vm["primary"] != "h1")
        teller.wait_for_progress(150)
        [troubled] = cluster.keel("status")["hosts"]["troubled"]
        assert troubled["host"] == "h1" and "File too large" in troubled["trouble"]

        resource.prlimit(pid, resource.RLIMIT_FSIZE, usual)
        cluster.wait_until_protected("vm", timeout=30)
        assert b'keel_events_total{kind="disk_failed"} 1' in cluster.call("GET", "/metrics", via=["h1"]).body
        survives_on(cluster, teller, ["h1", "h3"])
    assert tally(cluster, teller).exactly_once()


@pytest.mark.parametrize("port", ["api_address", "peer_address"])
def test_idle_connections_cannot_take_the_descriptors_of_storage(cluster, port):
    restart_with(cluster, "h1", "prlimit --nofile=1024")
    config = (Path(cluster.servers["h1"]["data"]).parent / "keeld.toml").read_text()
    address = config.partition(f'{port} = "')[2].partition('"')[0].split(":")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.create_vm("first", hosts=MEMBERS)
    with ExitStack() as idle:
        for _ in range(1100):
            idle.enter_context(socket.create_connection(address))
        cluster.create_vm("vm", hosts=["h2", "h1", "h3"])
        assert cluster.send("vm", "settle key paid", via=["h1"])
    assert not cluster.events(kind="disk_failed")


def test_vms_beyond_what_the_descriptors_allow_are_refused(cluster):
    for host in MEMBERS:
        restart_with(cluster, host, "prlimit --nofile=1024")
    for number in range(48):
        cluster.create_vm(f"vm{number}", memory_mib=8, hosts=MEMBERS)
    for hosts in ("h1,h2,h3", "h3,h2,h1", None):
        with pytest.raises(CommandFailed, match="open files") as refusal:
            cluster.keel("vm", "create", "more", program=BUILD / "guests/settle", hosts=hosts)
        assert refusal.value.code == 3
    assert cluster.send("vm47", "settle key paid")
    assert not cluster.events(kind="disk_failed")


@pytest.mark.network_faults  # For its user namespace.
@pytest.mark.parametrize("mounts", ["mount -t tmpfs -o ro keel log",
                                    "mount -t tmpfs -o size=4k keel log; echo > log/ballast"],
                         ids=["read-only", "full"])
def test_a_log_dir_that_cannot_be_written_stops_nothing(cluster, mounts):
    on_h1 = restart_with_mounts(cluster, "h1", mounts)
    cluster.create_vm("vm", hosts=MEMBERS)
    with Teller(cluster, "vm", via=["h1"]) as teller:
        assert cluster.call("GET", "/v1/hosts/h1/events", via=["h1"]).status == 200
        on_h1("mount --no-canonicalize --options-source=disable -o remount,rw,size=1m keel log")
        cluster.keel("vm", "move", "vm", to="h2")
        assert b"handing_over" in cluster.call("GET", "/v1/hosts/h1/events", via=["h1"]).body
    assert tally(cluster, teller).exactly_once()
