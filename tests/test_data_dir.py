"""What operators, tools and limits do to the folders of a running host."""

import resource
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, Teller, tally, wait_for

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


def test_busy_hosts_whose_folders_are_swapped_for_copies_wait_for_their_own(cluster):
    cluster.create_vm("vm", hosts=MEMBERS)
    with Teller(cluster, "vm") as teller:
        for host in MEMBERS:
            shell(cluster, host, "cp -a data old")
        teller.wait_for_progress(20)
        for host in MEMBERS:
            shell(cluster, host, "mv data gone; mv old data")
        for host in MEMBERS:
            wait_for(lambda: "holds a copy" in cluster.server(host)["reason"], host, SECONDS_TO_NOTICE)
            shell(cluster, host, "mv data old; mv gone data")
        wait_for_new_lives(cluster, MEMBERS)
        teller.wait_for_progress()
        survives_on(cluster, teller, ["h1", "h2"])
    assert tally(cluster, teller).exactly_once()


def fill_most_of_a_volume(start_cluster):
    """Leaves h1 less free room than its store takes."""
    cluster = start_cluster(hosts=3, racks=3)
    on_h1 = restart_with_mounts(cluster, "h1", "rm data/*; mount -t tmpfs -o size=200m keel data; "
                                               "keeld init-disk --config keeld.toml")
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
    cluster = start_cluster(hosts=3, racks=3)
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
