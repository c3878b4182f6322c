"""Revoked certificates, and the read-only role."""

import json
import re
import select
import shutil
import ssl
import subprocess
import time
from contextlib import closing, suppress
from hashlib import sha256
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from backup_store import Store
from harness import BUILD, CommandFailed, keel
from harness.api import Api, tls_context
from harness.cluster import run, wait_for
from harness.teller import Teller, tally
from test_backup_choices import successor_of
from test_backups import create, pay_and_back_up
from test_calls import dropping

REFUSED, UNKNOWN = 3, 5


def issue(cluster, name, **options):
    """Gives a folder that a later certificate of that name leaves alone."""
    issued = keel("cert", "issue", name, dir=cluster.directory, **options or {"vm": "*"})
    folder = Path(issued["profile"]).parent
    return Path(shutil.move(folder, f"{folder}.{next(cluster.numbers)}"))


def status(cluster, folder, host, method="GET", target="/healthz"):
    with closing(Api([cluster.servers[host]["address"]], tls_context(folder), 30)) as api:
        return api.once(method, target, b"count" if "inbox" in target else b"").status


def test_a_revocation_ends_open_connections_on_every_host_and_spares_everybody_else(cluster):
    cluster.create_vm("teller")
    stolen, earlier, other = issue(cluster, "east"), issue(cluster, "east"), issue(cluster, "west")
    connections = [HTTPSConnection(cluster.servers[host]["address"], context=tls_context(stolen))
                   for host in cluster.hosts]
    for connection in connections:
        connection.request("PUT", "/v1/vms/teller/inbox/east/1", b"count")
        assert connection.getresponse().read() == b"settled 0 refused 0"

    with Teller(cluster, "teller") as teller:
        assert cluster.keel("cert", "revoke", "client:east")["hosts_down"] == []
    renewed = issue(cluster, "east")

    for host, connection in zip(cluster.hosts, connections):
        with closing(connection), pytest.raises(OSError):
            connection.request("PUT", "/v1/vms/teller/inbox/east/2", b"settle stolen paid")
            connection.getresponse()
        assert [status(cluster, one, host) for one in (stolen, earlier, other)] == [403, 403, 200]
        assert status(cluster, renewed, host, "PUT", "/v1/vms/teller/inbox/east/2") == 200
    assert tally(cluster, teller).exactly_once()
    assert [one["holder"] for one in cluster.keel("cert", "revoked")["revocations"]] == ["client:east"]


def test_nobody_is_locked_out_by_mistake(cluster):
    old, new = issue(cluster, "ana", operator=True), issue(cluster, "ana", operator=True)
    for holder in ("operator:operator", "host:h1"):
        with pytest.raises(CommandFailed) as refusal:
            cluster.keel("cert", "revoke", holder)
        assert refusal.value.code == REFUSED
    keel("--profile", new / "profile.toml", "cert", "revoke", "operator:ana", keep=new / "certificate.pem")
    assert [status(cluster, one, "h2") for one in (old, new, cluster.directory)] == [403, 200, 200]


def test_a_revoked_host_loses_its_vms_to_the_others(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    with Teller(cluster, "teller", via=["h2", "h3"]) as teller:
        assert cluster.call("POST", "/v1/revocations?holder=host:h1", via=["h2"]).status == 200
        cluster.wait_for_vm("teller", lambda vm: vm["primary"] != "h1" and vm["state"] == "running", ["h2"])
        teller.wait_for_progress()
    assert tally(cluster, teller).exactly_once()


def test_neither_an_old_lease_store_nor_an_empty_host_undoes_it(cluster):
    cluster.create_vm("teller")
    stolen = issue(cluster, "east")
    snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
    cluster.dev("kill", "h4")
    assert cluster.keel("cert", "revoke", "client:east")["hosts_down"] == ["h4"]
    saved = [Path(cluster.servers[host]["events"]).with_name("revoked.jsonl") for host in cluster.hosts]
    wait_for(lambda: all(file.exists() for file in saved[:3]), "the hosts' files")

    cluster.dev("kill", "h1", "h2", "h3")
    cluster.dev("kill", "lease-store", restore=snapshot)
    cluster.dev("restart", "lease-store", "h1")
    assert status(cluster, stolen, "h1") == 403

    # Once it has refilled the store, that alone tells a host which never knew.
    wait_for(lambda: status(cluster, cluster.directory, "h1", "POST", "/v1/hosts/h1/uncordon") == 200, "h1")
    cluster.dev("kill", "h1")
    cluster.dev("restart", "h4")
    assert status(cluster, stolen, "h4", target="/v1/status") == 403
    wait_for(saved[3].exists, "h4's file")
    cluster.dev("restart", "h1", "h2", "h3")


def test_it_spreads_while_the_lease_store_is_down(cluster):
    stolen = issue(cluster, "east")
    cluster.create_vm("teller")
    cluster.dev("kill", "lease-store")
    cluster.keel("cert", "revoke", "client:east")
    assert {status(cluster, stolen, host) for host in cluster.hosts} == {403}
    cluster.dev("restart", "lease-store")


def test_without_the_lease_store_commands_find_a_host_that_has_only_just_joined(cluster):
    stolen = issue(cluster, "east")
    cluster.dev("kill", "h4")
    cluster.keel("host", "remove", "h4")
    for host in ("h1", "h2", "h3"):  # With each listing that shows nothing new, the next comes later.
        for _ in range(10):
            wait_for(lambda: len(cluster.get("/v1/hosts", via=[host])["hosts"]) == 3, "h4 to be forgotten")
    profile = cluster.directory / "only-h1.toml"
    lines = cluster.profile.read_text().splitlines(keepends=True)
    profile.write_text("".join(line for line in lines if not re.match(r'"?h[234]\b', line)))

    cluster.dev("restart", "h4")
    wait_for(lambda: cluster.call("GET", "/readyz", via=["h4"]).status == 200, "h4")
    cluster.dev("kill", "lease-store")
    assert keel("--profile", profile, "cert", "revoke", "client:east")["hosts_down"] == []
    assert {status(cluster, stolen, host) for host in reversed(cluster.hosts)} == {403}
    assert '"h4"' in run(BUILD / "bin/keel", "--json", "--profile", profile, "events", "--host", "h4")

    cluster.dev("kill", "h4")
    with pytest.raises(CommandFailed, match="h4 does not, and the lease store") as unsure:
        keel("--profile", profile, "cert", "revoke", "client:west")  # The two may only be cut off, together.
    assert unsure.value.code == UNKNOWN
    assert keel("--profile", profile, "audit")["silent_hosts"] == ["h4"]
    cluster.dev("restart", "lease-store", "h4")


@pytest.mark.network_faults
def test_it_reaches_a_host_that_only_clients_reach(cluster):
    cluster.dev("partition", "h4", from_=["h1", "h2", "h3", "lease-store"])
    # The command may begin on either side of the cut.
    for name in ("east", "west", "north"):
        stolen = issue(cluster, name)
        assert cluster.keel("cert", "revoke", f"client:{name}")["hosts_down"] == []
        for host in cluster.hosts:
            assert status(cluster, stolen, host) == 403, host


@pytest.mark.parametrize("fault", ["pause", pytest.param("partition", marks=pytest.mark.network_faults)])
def test_a_host_that_missed_a_revocation_does_nothing_for_it_as_it_returns(start_cluster, fault):
    cluster = start_cluster(stand_ins=True)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    east, ana = (HTTPSConnection(cluster.servers["h4"]["address"], context=tls_context(folder), timeout=30)
                 for folder in (issue(cluster, "east"), issue(cluster, "ana", operator=True)))
    for connection in (east, ana):
        connection.request("GET", "/healthz")
        assert connection.getresponse().read()
    cluster.dev(fault, "h4")
    for holder in ("client:east", "operator:ana"):
        assert cluster.call("POST", f"/v1/revocations?holder={holder}", via=["h1"]).status == 200
    time.sleep(3.2)
    east.request("PUT", "/v1/vms/teller/inbox/east/1", b"settle stolen paid")
    ana.request("DELETE", "/v1/vms/teller")
    cluster.dev("heal")
    for connection in (east, ana):
        with closing(connection), suppress(OSError):
            assert connection.getresponse().status in (403, 503)
    assert cluster.send("teller", "count", via=["h4"]) == "settled 0 refused 0"


@pytest.mark.network_faults
def test_a_host_that_reaches_nobody_shows_guests_data_only_to_the_first_operator(cluster):
    ana = issue(cluster, "ana", operator=True)
    cluster.dev("partition", "h4")
    wait_for(lambda: status(cluster, ana, "h4", target="/v1/hosts/h4/audit") == 503, "h4 to fall behind")
    assert status(cluster, ana, "h4", target="/metrics") == 200
    assert status(cluster, cluster.directory, "h4", target="/v1/hosts/h4/audit") == 200


@pytest.mark.network_faults
def test_hosts_on_two_racks_that_are_cut_off_together_do_not_vouch_for_each_other(start_cluster):
    cluster = start_cluster(hosts=5, stand_ins=True)
    ana = issue(cluster, "ana", operator=True)
    for host in ("h4", "h5"):
        wait_for(lambda: len(cluster.get("/v1/hosts", via=[host])["hosts"]) == 5, "the hosts to meet")
    cluster.dev("partition", "h4", "h5")
    assert cluster.call("POST", "/v1/revocations?holder=operator:ana", via=["h1"]).status == 200
    time.sleep(5)
    assert status(cluster, ana, "h4", target="/v1/hosts/h4/audit") != 200


@pytest.mark.network_faults
def test_a_pair_that_is_cut_off_keeps_no_revoked_payment_for_later(start_cluster):
    cluster = start_cluster(hosts=5, stand_ins=True)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    east = issue(cluster, "east")
    assert status(cluster, east, "h4", "PUT", "/v1/vms/teller/inbox/east/1") == 200
    cluster.dev("partition", "h4", "h5")
    assert cluster.call("POST", "/v1/revocations?holder=client:east", via=["h1"]).status == 200
    time.sleep(3.2)
    link = HTTPSConnection(cluster.servers["h4"]["address"], context=tls_context(east), timeout=30)
    with closing(link):
        link.request("PUT", "/v1/vms/teller/inbox/east/2", b"settle stolen paid")
        time.sleep(0.5)
        cluster.dev("heal")
        with suppress(OSError):
            assert link.getresponse().status in (403, 503)
    assert cluster.send("teller", "count", via=["h4"]) == "settled 0 refused 0"


@pytest.mark.network_faults
def test_a_pair_that_has_heard_of_few_hosts_gets_no_revoked_payment_past_the_primary(start_cluster):
    cluster = start_cluster(hosts=5, stand_ins=True)
    east = issue(cluster, "east")
    cluster.dev("kill", "h2", "h3")
    for host in ("h2", "h3"):
        cluster.keel("host", "remove", host)
    for host in ("h4", "h5"):
        wait_for(lambda: len(cluster.get("/v1/hosts", via=[host])["hosts"]) == 3, "two hosts to be forgotten")
    cluster.dev("partition", "h4", "h5", from_=["h2", "h3", "lease-store"])
    cluster.dev("restart", "h2", "h3")
    target = "/v1/vms/teller?memory_mib=16&hosts=h1,h2,h3"
    created = cluster.call("PUT", target, (BUILD / "guests/settle").read_bytes(), via=["h1"], patience=30)
    assert created.status == 201
    cluster.wait_until_protected("teller", via=["h1"])
    assert status(cluster, east, "h4", "PUT", "/v1/vms/teller/inbox/east/1") == 200

    # Only the way to h1's API, by which they would hear of it, is cut.
    address, port = cluster.servers["h1"]["address"].split(":")
    pair = ", ".join(cluster.servers[host]["address"].split(":")[0] for host in ("h4", "h5"))
    with dropping("wall", f"ip saddr {{ {pair} }} ip daddr {address} tcp dport {port}"):
        assert cluster.call("POST", "/v1/revocations?holder=client:east", via=["h1"]).status == 200
        time.sleep(3.2)
        link = HTTPSConnection(cluster.servers["h4"]["address"], context=tls_context(east), timeout=30)
        with closing(link):
            link.request("PUT", "/v1/vms/teller/inbox/east/2", b"settle stolen paid")
            assert link.getresponse().status in (403, 503)
    assert cluster.send("teller", "count", via=["h1"]) == "settled 0 refused 0"


def test_the_command_does_not_succeed_while_any_two_hosts_are_silent(start_cluster):
    """They may have heard of only one other."""
    cluster = start_cluster(hosts=5)
    wait_for(lambda: len(cluster.get("/v1/hosts")["hosts"]) == 5, "the hosts to meet")
    cluster.dev("kill", "h4", "h5")
    with pytest.raises(CommandFailed, match="vouch for each other") as unsure:
        cluster.keel("cert", "revoke", "client:east")
    assert unsure.value.code == UNKNOWN
    cluster.dev("restart", "h4", "h5")


def test_two_hosts_of_a_vm_serve_it_with_nobody_else_and_so_must_hear_of_a_revocation(start_cluster):
    cluster = start_cluster(hosts=5, stand_ins=True)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    east = issue(cluster, "east")
    cluster.dev("kill", "lease-store")
    fault = cluster.dev("kill", "h3", "h4", "h5")["fault"]
    time.sleep(3.2)
    for number, host in enumerate(("h1", "h2"), 1):
        assert status(cluster, east, host, "PUT", f"/v1/vms/teller/inbox/east/{number}") == 200
    cluster.dev("heal", fault)
    cluster.dev("restart", "lease-store")
    wait_for(lambda: cluster.get("/v1/vms/teller")["protected"], "the replicas")

    cluster.dev("kill", "h1", "h2")
    with pytest.raises(CommandFailed, match="h1, h2 do not"):
        cluster.keel("cert", "revoke", "client:east")
    cluster.dev("restart", "h1", "h2")


@pytest.mark.network_faults
@pytest.mark.parametrize("island", [("h1", "h2"), ("h1", "lease-store")], ids="+".join)
def test_the_command_succeeds_only_once_hosts_that_are_cut_off_together_refuse(start_cluster, island):
    """They cannot tell the cut from the loss of all the others, in which they must serve."""
    cluster = start_cluster(hosts=5, stand_ins=True)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    wait_for(lambda: all(len(cluster.get("/v1/hosts", via=[host])["hosts"]) == 5 for host in cluster.hosts),
             "the hosts to meet")
    ana = issue(cluster, "ana", operator=True)
    hosts = [name for name in island if name in cluster.hosts]
    addresses = ", ".join(cluster.servers[host]["address"].split(":")[0] for host in hosts)
    cluster.dev("partition", *island)
    with dropping("wall", f"ip saddr 127.0.0.1 ip daddr {{ {addresses} }}"):
        with pytest.raises(CommandFailed, match=", ".join(hosts) + " do") as unsure:
            cluster.keel("cert", "revoke", "operator:ana")
    assert unsure.value.code == UNKNOWN

    assert cluster.keel("cert", "revoke", "operator:ana")["hosts_down"] == []  # From their side too.
    for host in hosts:
        assert status(cluster, ana, host, "PUT", "/v1/vms/teller/inbox/ana/1") == 403
        assert status(cluster, ana, host, target=f"/v1/hosts/{host}/audit") == 403


def etcdctl(cluster, member, folder, *arguments):
    return ["etcdctl", "--endpoints", f"https://{cluster.servers[member]['address']}", "--dial-timeout=1s",
            "--command-timeout=1s", "--cacert", folder / "ca.pem", "--cert", folder / "certificate.pem",
            "--key", folder / "key.pem", *arguments]


def test_etcd_and_the_bank_refuse_a_revoked_hosts_key(start_cluster):
    cluster = start_cluster(stand_ins=True)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    stolen, sound = (cluster.directory / "servers" / host for host in ("h4", "h3"))

    def etcd_takes(folder, member):
        put = etcdctl(cluster, member, folder, "put", "a", "b")
        return subprocess.run(put, capture_output=True).returncode == 0

    def bank_answers(folder):
        tls = ssl.create_default_context(cafile=folder / "ca.pem")
        tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
        with closing(Api([cluster.servers["bank"]["address"]], tls, 30)) as api:
            return api.call("POST", "/v1/streams/other/open", b'{"generation": 9, "attempt": 1}').status

    wait_for(lambda: etcd_takes(stolen, "lease1"), "etcd")
    assert bank_answers(stolen) == 200
    watch = etcdctl(cluster, "lease1", stolen, "watch", "a")
    with subprocess.Popen(watch, stdout=subprocess.PIPE) as watcher:
        try:
            wait_for(lambda: etcd_takes(sound, "lease1") and select.select([watcher.stdout], [], [], 0.2)[0],
                     "the watch to begin")
            cluster.dev("kill", "lease3")
            cluster.keel("cert", "revoke", "host:h4", cut_off=True)
            run(*etcdctl(cluster, "lease1", sound, "put", "a", "afterwards", "--command-timeout=20s"))
            cluster.dev("restart", "lease3")
            assert not any(etcd_takes(stolen, member) for member in ("lease3", "lease1"))
        finally:
            watcher.kill()
        assert b"afterwards" not in watcher.stdout.read()
    wait_for(lambda: etcd_takes(sound, "lease3"), "the member that was down")
    assert not etcd_takes(stolen, "lease3")
    assert bank_answers(stolen) == 403
    assert cluster.send("teller", "settle a paid", via=["h1"]) == "settled 1"

    # Neither needs a host to remind it.
    cluster.dev("kill", *cluster.hosts)
    cluster.dev("delete-records")
    cluster.dev("restart", "lease-store", "bank")
    wait_for(lambda: etcd_takes(sound, "lease2"), "etcd")
    assert not etcd_takes(stolen, "lease2")
    assert bank_answers(stolen) == 403


def test_a_members_revoked_key_is_refused_at_the_peer_ports(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)

    def takes(holder):
        folder = cluster.directory / "servers" / holder
        tls = ssl.create_default_context(cafile=folder / "ca.pem")
        tls.check_hostname = False
        tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
        run_script = (cluster.directory / "servers/lease2/run").read_text()
        address = re.search(r"--peer-listen ([\d.:]+)", run_script)[1]
        with closing(HTTPSConnection(address, context=tls, timeout=5)) as link, suppress(OSError):
            link.request("GET", "/members")
            return link.getresponse().status == 200
        return False

    wait_for(lambda: takes("lease1"), "etcd")
    cluster.keel("cert", "revoke", "etcd:lease1", cut_off=True)
    assert [takes(holder) for holder in ("lease1", "h1", "lease3")] == [False, False, True]
    cluster.create_vm("teller")


def test_a_revoked_member_can_no_longer_write_from_its_own_machine(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.keel("cert", "revoke", "etcd:lease1", cut_off=True)
    [socket] = Path(cluster.servers["lease1"]["data"]).parent.glob("etcd-*:0")
    put = ["etcdctl", "--endpoints", f"unix://{socket.name}", "--command-timeout=2s", "put", "a", "b"]
    assert subprocess.run(put, cwd=socket.parent, capture_output=True).returncode != 0


def test_a_gate_whose_own_certificate_is_revoked_learns_of_later_revocations(start_cluster):
    """Only a lone member keeps its quorum then. Hosts no longer call it, so the test writes the list."""
    cluster = start_cluster(lease_members=1)

    def takes(host):
        put = etcdctl(cluster, "lease1", cluster.directory / "servers" / host, "put", "a", "b")
        return subprocess.run(put, capture_output=True).returncode == 0

    cluster.keel("cert", "revoke", "etcd:lease1", cut_off=True)
    assert takes("h4")
    later = json.dumps({"holder": "host:h4", "issued_until_ns": time.time_ns(), "keep": ""})
    for key, value in (("/keel/revoked/later", later + "\n"), ("/keel/revoked-digest", "changed")):
        run(*etcdctl(cluster, "lease1", cluster.directory, "put", key, value))
    wait_for(lambda: not takes("h4"), "the gate to learn of it", 3)
    assert takes("h3")


def test_hosts_that_stall_together_serve_again_without_the_lease_store(cluster):
    ana = issue(cluster, "ana", operator=True)
    cluster.create_vm("teller")
    cluster.dev("kill", "lease-store")
    fault = cluster.dev("pause", *cluster.hosts)["fault"]
    time.sleep(3.2)
    cluster.dev("heal", fault)
    wait_for(lambda: status(cluster, ana, "h1", target="/v1/hosts/h1/audit") == 200, "h1 to catch up")
    cluster.dev("restart", "lease-store")


def test_a_viewer_sees_the_cluster_and_nothing_of_a_guest(cluster):
    cluster.create_vm("teller", args=["private"])
    viewer = issue(cluster, "prometheus", viewer=True)
    for target in ("/", "/page.js", "/v1/overview", "/metrics", "/v1/hosts/h2/metrics", "/v1/hosts/-/events"):
        assert status(cluster, viewer, "h1", target=target) == 200, target
    for command in (["status"], ["host", "list"], ["vm", "list"]):
        assert "private" not in json.dumps(keel("--profile", viewer / "profile.toml", *command))
    for method, target in [("GET", "/v1/vms/teller"), ("GET", "/v1/vms/teller/console"),
                           ("GET", "/v1/hosts/h1/replicas/teller/export"), ("GET", "/v1/hosts/h1/audit"),
                           ("PUT", "/v1/vms/teller/inbox/a/1"), ("DELETE", "/v1/vms/teller"),
                           ("POST", "/v1/hosts/h1/cordon"), ("POST", "/v1/revocations?holder=client:a")]:
        assert status(cluster, viewer, "h1", method, target) == 403, target


def test_a_restore_brings_back_the_revocations_of_its_own_authority(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    store = Store(c.directory / "backup.key", c.directory / "backups")
    create(c, "teller")
    stolen, honest = issue(c, "east"), issue(c, "west")
    then = pay_and_back_up(c, "teller", 1)
    c.keel("cert", "revoke", "client:east")
    wait_for(lambda: list(store.folder.glob("revoked-*/[!.]*")), "the store to have the revocation")

    c.dev("kill", *c.hosts, "lease-store", wipe=True)
    for file in list(c.directory.rglob("revoked.jsonl")):
        file.unlink()
    c.dev("restart", "lease-store", *c.hosts)
    c.add_settings("")
    wait_for(lambda: c.get("/v1/status")["hosts"]["up"] == 3, "the new hosts")
    store.run("restore", "teller", into=c, drill=True, at=then)
    assert c.keel("cert", "revoked")["revocations"] == []
    store.run("restore", "teller", into=c, replace=True, start=True, at=then)
    for host in c.hosts:
        assert status(c, honest, host) == 200
        with suppress(OSError):
            assert status(c, stolen, host) != 200
    assert [each["holder"] for each in c.keel("cert", "revoked")["revocations"]] == ["client:east"]

    other = successor_of(c, start_cluster)
    store.run("restore", "teller", "--suffix=-2", into=other, at=then, exits=REFUSED)
    assert other.keel("cert", "revoked")["revocations"] == []


def test_a_restore_cuts_off_no_server_unasked(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    store = Store(c.directory / "backup.key", c.directory / "backups")
    create(c, "teller")
    then = pay_and_back_up(c, "teller", 1)
    c.keel("vm", "delete", "teller")
    # As another cluster under this authority would have stored it.
    der = ssl.PEM_cert_to_DER_cert((c.directory / "ca.pem").read_text())
    (folder := store.folder / f"revoked-{sha256(der).hexdigest()}").mkdir()
    line = json.dumps({"holder": "host:h3", "issued_until_ns": time.time_ns(), "keep": ""}) + "\n"
    (folder / sha256(line.encode()).hexdigest()[:32]).write_text(line)

    assert "host:h3" in store.run("restore", "teller", into=c, at=then, exits=REFUSED)["message"]
    assert c.keel("cert", "revoked")["revocations"] == []
    c.keel("cert", "revoke", "host:h3", keep=c.directory / "servers/h3/certificate.pem")
    store.run("restore", "teller", into=c, at=then)
    assert all(each["keep"] for each in c.keel("cert", "revoked")["revocations"])
