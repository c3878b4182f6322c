"""TCP connections by tunnels, and the commands for them. test_routed_connections.py has the TUN device."""

import json
import re
import socket
import subprocess
import threading
from contextlib import suppress

import pytest

from harness import BUILD, CommandFailed, keel, wait_for
from harness.connections import Counter, create_redis, tunnel
from test_audit import trail
from test_files import install
from test_old_lease_store import rebuild


def refusal(command, *arguments, **options):
    with pytest.raises(CommandFailed) as failed:
        command(*arguments, **options)
    return failed.value


def ping(address):
    with socket.create_connection(address, 30) as connection:
        connection.sendall(b"PING\r\n")
        return connection.recv(1000)


def cause_faults(cluster, vm, await_progress):
    """Every host is killed once, so a tunnel's own is too."""
    await_progress()
    for host in cluster.hosts:
        if host in [replica["host"] for replica in cluster.wait_until_protected(vm)["replicas"]]:
            cluster.keel("vm", "move", vm, to=host)
            await_progress()
        cluster.wait_until_protected(vm)
        cluster.dev("kill", host)
        await_progress()
        cluster.dev("restart", host)
    primary = cluster.wait_until_protected(vm)["primary"]
    cluster.dev("pause", primary)
    await_progress()
    cluster.dev("resume", primary)
    await_progress()


def test_redis_counts_each_request_once_through_kills_moves_and_a_freeze(cluster, tmp_path):
    create_redis(cluster, "cache", tmp_path / "root", "--listen", 6379)
    with tunnel(cluster, "cache", 6379) as way:
        counters = [Counter(socket.create_connection(way.ports[6379]), f"key{n}") for n in range(8)]
        cause_faults(cluster, "cache", lambda: [counter.await_progress() for counter in counters])
        listed = cluster.keel("vm", "connections", "cache")["connections"]
        assert [(each["port"], each["tunnel"]) for each in listed] == [(6379, "operator:operator")] * 8
        assert cluster.metric(cluster.vm("cache")["primary"], 'keel_vm_connections{vm="cache"}') == 8
        for counter in counters:
            counter.stop()
        client = subprocess.run(["redis-cli", "-p", str(way.ports[6379][1]), "get", "key0"], check=True,
                                capture_output=True, text=True)
        assert int(client.stdout) == counters[0].count
    assert way.process.wait() == 0
    assert cluster.vm("cache")["generation"] >= 6
    assert [(one["vm"], one["error"]) for one in trail(cluster) if one["action"] == "connect"] == [
        ("cache", None)]


def test_a_guest_reaches_a_server_by_the_local_clusters_tunnel_on_one_connection(start_cluster, tmp_path):
    cluster = start_cluster(reverse="queue.example:5672=127.0.0.1:15672")
    numbers = []

    def serve(connection):
        """As Redis would answer INCR, which the guest prints."""
        with suppress(ConnectionResetError), connection, connection.makefile("rb") as requests:
            while [requests.readline() for _ in range(5)][-1]:
                numbers.append(len(numbers) + 1)
                connection.sendall(b":%d\r\n" % numbers[-1])

    def await_requests():
        wanted = len(numbers) + 2
        wait_for(lambda: len(numbers) >= wanted, "requests")

    with socket.create_server(("127.0.0.1", 15672)) as server:
        cluster.keel("vm", "create", "payer", "--root", install(tmp_path / "root", "/usr/bin/redis-cli"),
                     "--program", "/usr/bin/redis-cli", "--connect", "queue.example:5672", "--up-after", 0,
                     "--", "--raw", "-h", "queue.example", "-p", 5672, "-r", -1, "-i", 0.01, "incr", "n")
        server.settimeout(30)
        threading.Thread(target=serve, args=[server.accept()[0]], daemon=True).start()
        cause_faults(cluster, "payer", await_requests)
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()
    console = cluster.call("GET", "/v1/vms/payer/console").body
    printed = re.findall(rb"^(\d+)\n", console, re.M)
    assert len(printed) > 20 and [int(number) for number in printed] == numbers[:len(printed)], console


def test_only_operators_and_the_holders_that_a_rule_names_may_open_a_tunnel(cluster, tmp_path):
    create_redis(cluster, "cache", tmp_path / "root", "--listen", "6379:from=client:branch", "--listen", 6380)
    cluster.create_vm("teller")
    for name, options in dict(branch={"vm": "cache"}, other={"vm": "cache"}, far={"vm": "teller"}).items():
        keel("cert", "issue", name, dir=cluster.directory, **options)

    def opening(holder, vm, *ports, **options):
        profile = holder and cluster.directory / "clients" / holder / "profile.toml"
        return tunnel(cluster, vm, *ports, profile=profile, **options)

    def refused(*arguments, **options):
        failure = refusal(opening(*arguments, **options).__enter__)
        assert failure.code == 3
        return failure.message

    def answers(port):
        with suppress(ConnectionError):
            return ping(port) == b"+PONG\r\n"

    assert "no rule --listen 6379:from=client:other" in refused("other", "cache", 6379)
    assert "no rule --listen 6380" in refused("branch", "cache", 6380)
    assert "does not name the VM" in refused("far", "cache", 6379)
    assert "no rule --listen 22" in refused(None, "cache", 22)
    assert "no rule --connect" in refused(None, "cache", reverse=["bank.example:443=127.0.0.1:1"])
    assert "has no rule" in refused(None, "teller", 6379)
    assert "no VM named" in refused(None, "nobody", 6379)

    with opening(None, "cache", 6379) as operators, opening("branch", "cache", 6379) as branches:
        # Only an operator's tunnel counts as local, which is all that Redis serves without a password.
        assert ping(operators.ports[6379]) == b"+PONG\r\n"
        with socket.create_connection(branches.ports[6379], 30) as connection:
            assert b"protected mode" in connection.recv(1000)
        cluster.keel("cert", "revoke", "client:branch")
        assert branches.process.wait(30) == 3
        with socket.create_connection(operators.ports[6379], 30) as connection:
            connection.sendall(b"PING\r\n")
            assert connection.recv(99) == b"+PONG\r\n"
            assert cluster.keel("vm", "set", "cache", listen="none")["network"] is None
            with pytest.raises(ConnectionResetError):
                connection.recv(99)
        assert not answers(operators.ports[6379])
        cluster.keel("vm", "set", "cache", listen=6379)
        wait_for(lambda: answers(operators.ports[6379]), "the tunnel to go on")
        cluster.keel("vm", "delete", "cache", accept_loss=True)
        assert operators.process.wait(30) == 3


def test_a_killed_tunnel_resets_its_local_connections(cluster, tmp_path):
    create_redis(cluster, "cache", tmp_path / "root", "--listen", 6379)
    with tunnel(cluster, "cache", 6379) as way, socket.create_connection(way.ports[6379], 30) as connection:
        connection.sendall(b"PING\r\n")
        assert connection.recv(99) == b"+PONG\r\n"
        way.process.kill()
        with pytest.raises(ConnectionResetError):
            connection.recv(99)


def create(cluster, name, *options):
    return cluster.keel("vm", "create", name, "--program", BUILD / "guests/settle", "--memory", 8, *options)


def test_rules_that_could_let_nothing_pass_are_refused_and_make_no_vm(cluster):
    for options, words in [(["--listen", "http"], "port"),
                           (["--connect", "127.0.0.1:80"], "loopback"),
                           (["--listen", "80:from=10.9.0.0/24"], "needs the VM to have an address"),
                           (["--listen", 80, "--http", 80], "the --http port"),
                           (["--listen", 81, "--http", 80, "--safe-to-end", "between-requests"], "sees no"),
                           (["--address", "auto"], "no prefix")]:
        assert words in refusal(create, cluster, "teller", *options).message
    assert refusal(cluster.keel, "network", "set", prefix="127.0.0.0/24").code == 2
    assert refusal(cluster.keel, "connect", "teller", "80:x").code == 2
    assert cluster.keel("vm", "list")["vms"] == []


def addresses(cluster):
    return {vm["name"]: vm["address"] for vm in cluster.keel("network", "show")["vms"]}


def test_an_address_is_one_vms_for_life_and_a_copy_gets_only_the_rules(cluster, tmp_path):
    cluster.keel("network", "set", prefix="10.40.0.0/24")
    first = create(cluster, "first", "--address", "auto", "--connect", "10.9.0.0/24:443")
    assert first["state"] == "running" and first["network"]["address"] == "10.40.0.1"
    assert "another VM has" in refusal(create, cluster, "second", "--address", "10.40.0.1").message
    assert "for life" in refusal(cluster.keel, "vm", "set", "first", address="10.40.0.9").message
    assert "could not give" in refusal(cluster.keel, "network", "set", prefix="10.50.0.0/24").message

    cluster.keel("vm", "export", "first", tmp_path / "export")
    copy = cluster.keel("vm", "import", "copy", tmp_path / "export")
    assert copy["network"] == first["network"] | {"address": None}
    assert "another VM has" in refusal(cluster.keel, "vm", "set", "copy", address="10.40.0.1").message
    cluster.keel("vm", "delete", "first")
    create(cluster, "second", "--address", "auto")
    cluster.keel("vm", "set", "copy", address="10.40.0.1")
    assert addresses(cluster) == {"copy": "10.40.0.1", "second": "10.40.0.2"}


@pytest.mark.parametrize("goes_back_by", ["import", "recovery"])
def test_a_vm_that_went_back_uses_no_later_rule_until_it_is_accepted(start_cluster, tmp_path, goes_back_by):
    """It may have had that rule in the time that it has lost, and paid by it."""
    cluster = start_cluster(hosts=5)
    create_redis(cluster, "cache", tmp_path / "root", "--hosts", "h1,h2,h3")
    if goes_back_by == "import":
        cluster.keel("vm", "export", "cache", tmp_path / "export")
        cluster.keel("vm", "delete", "cache")
        cluster.keel("vm", "import", "cache", tmp_path / "export")
        cluster.keel("vm", "start", "cache")
    else:
        cluster.dev("kill", "h1", "h2")
        wait_for(lambda: json.loads(refusal(cluster.keel, "vm", "recover", "cache").output).get("plan"),
                 "a plan")
        cluster.recover("cache")
    cluster.wait_until_protected("cache")

    cluster.keel("vm", "set", "cache", listen=6379)
    vm = cluster.wait_for_vm("cache", lambda vm: "accept cache --calls" in vm["reason"])
    assert vm["state"] == "running"
    assert "`keel vm accept --calls`" in refusal(tunnel(cluster, "cache", 6379).__enter__).message
    assert refusal(cluster.keel, "vm", "accept", "cache").code == 3
    cluster.keel("vm", "accept", "cache", calls=True, beside_original=goes_back_by == "recovery")
    with tunnel(cluster, "cache", 6379) as way:
        assert ping(way.ports[6379]) == b"+PONG\r\n"


def test_a_restore_brings_the_rules_and_the_address_back(start_cluster):
    cluster = start_cluster(backups=True)
    cluster.keel("network", "set", prefix="10.40.0.0/24")
    before = create(cluster, "teller", "--address", "auto", "--listen", "80:from=10.9.0.7")
    cluster.wait_for_vm("teller", lambda vm: vm["backup"] and vm["backup"]["checkpoint"])
    store = {"store": cluster.directory / "backups", "key": cluster.directory / "backup.key"}
    assert "held" in refusal(cluster.keel, "backup", "restore", "teller", suffix="-beside", **store).message
    assert cluster.vm("teller-beside")["network"] == before["network"] | {"address": None}
    cluster.keel("vm", "delete", "teller")
    assert "held" in refusal(cluster.keel, "backup", "restore", "teller", **store).message
    assert cluster.vm("teller")["network"] == before["network"]


def test_the_rules_outlast_the_lease_store_and_every_daemon(cluster):
    cluster.keel("network", "set", prefix="10.40.0.0/24")
    create(cluster, "teller", "--address", "auto", "--listen", 80)
    network = cluster.keel("vm", "set", "teller", listen=81)["network"]
    cluster.send("teller", "count")  # A replica stores the rules before any later checkpoint.
    cluster.dev("delete-records")
    cluster.dev("restart", *cluster.hosts)

    def rebuilds():
        try:
            return cluster.keel("lease-store", "rebuild")
        except CommandFailed:
            return None
    wait_for(rebuilds, "a rebuild", 60)
    assert cluster.vm("teller")["network"] == network
    cluster.keel("network", "set", prefix="10.40.0.0/24")
    assert "another VM has" in refusal(create, cluster, "second", "--address", "10.40.0.1").message
    assert "--auto-from" in refusal(create, cluster, "second", "--address", "auto").message
    cluster.keel("network", "set", prefix="10.40.0.0/24", auto_from="10.40.0.100")
    create(cluster, "second", "--address", "auto")
    assert addresses(cluster) == {"teller": "10.40.0.1", "second": "10.40.0.100"}


@pytest.mark.no_stand_ins
def test_a_removed_rule_stays_removed_although_all_replicas_are_new(start_cluster):
    c = start_cluster(hosts=6, racks=3, lease_members=1)
    create(c, "teller", "--listen", 80, "--hosts", "h1,h2,h3")
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    network = c.keel("vm", "set", "teller", listen="none")["network"]
    for host in ("h1", "h2", "h3"):
        c.keel("host", "drain", host, replicas=True)
    c.wait_until_protected("teller")
    c.dev("kill", *c.hosts)
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store", *c.hosts)
    rebuild(c)
    assert c.wait_until_protected("teller")["network"] == network


def test_the_apply_file_has_the_same_settings(cluster, tmp_path):
    cluster.keel("network", "set", prefix="10.40.0.0/24")

    def apply(settings, **options):
        (tmp_path / "vms.toml").write_text(
            f'[[vm]]\nname = "teller"\ncount = 3\nprogram = "{BUILD}/guests/settle"\nmemory = 8\n'
            f'kind = "worker"\n{settings}')
        return cluster.keel("apply", tmp_path / "vms.toml", **options)

    settings = 'address = "auto"\nlisten = ["80"]\nconnect = ["Bank.Example:443"]\n'
    apply(settings)
    assert sorted(addresses(cluster).values()) == ["10.40.0.1", "10.40.0.2", "10.40.0.3"]
    assert apply(settings, plan=True)["changes"] == []
    assert "may reset connections" in refusal(apply, 'address = "auto"\nlisten = ["81"]\n').message
    apply('address = "auto"\nlisten = ["81"]\n', yes=True)
    changed = cluster.vm("teller-2")
    assert (changed["network"]["listen"], changed["network"]["connect"]) == (["81"], [])
    assert changed["program"]["restarts"] == 0
    assert refusal(apply, "", yes=True).code == 3
    assert refusal(apply, 'listen = ["eighty"]').code == 2
