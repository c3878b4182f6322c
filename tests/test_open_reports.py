"""Known issues with what commands and alerts tell an operator."""

import time

import pytest

from backup_store import Store
from harness import wait_for
from https_receiver import Gate, Receiver
from open_bugs import open_bug
from test_alerts import replay, scrape
from test_gateway import certify
from test_http_outlets import Relay, program  # noqa: F401
from test_old_lease_store import wait_until_status_says_why
from test_damaged_disks import MEMBERS, heal
from test_restart import keel, started

pytestmark = pytest.mark.network_faults


def fires(alert, cluster, healthy):
    """Whether it would, if the hosts went on reporting what they do now."""
    now = scrape(cluster)
    complaint = replay(alert, healthy, now, now, 1, cluster.directory / "alert.yml")
    assert complaint is None or "got: nil" in complaint, complaint
    return complaint is None


@open_bug("before a rebuild, `status` calls running sites down and suggests `site lost`", race=True)
def test_status_does_not_suggest_declaring_a_running_site_lost(start_cluster):
    cluster = start_cluster(hosts=3, sites=3)
    cluster.create_vm("teller")
    snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
    cluster.dev("kill", *cluster.hosts)
    cluster.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    cluster.dev("restart", "lease-store", *cluster.hosts)
    wait_until_status_says_why(cluster, "h1")
    wait_for(lambda: cluster.get("/v1/status", patience=10)["hosts"]["up"] == 3, "all hosts to be up")
    said = keel(cluster, "status").stdout
    assert said and "keel site lost" not in said


@open_bug("hosts that are cut from two of a VM's hosts call it paused while it runs", race=True)
def test_a_vm_that_runs_beyond_a_cut_is_not_called_paused(start_cluster):
    cluster = start_cluster(hosts=5)
    cluster.create_vm("teller", hosts=MEMBERS)
    for host in ("h1", "h2"):
        cluster.dev("partition", host, from_=["h3", "h4", "h5"])
    end = time.monotonic() + 10
    while time.monotonic() < end:
        states = [vm["state"] for vm in cluster.get("/v1/vms", via=["h4"], patience=10)["vms"]]
        cluster.send("teller", "count", via=["h1"])
        assert states != ["paused"]
        time.sleep(0.5)


@open_bug("no alert tells that the gateway's own certificate is about to expire")
def test_an_alert_fires_before_the_gateways_certificate_expires(steady_cluster, tmp_path):
    cluster, healthy = steady_cluster, scrape(steady_cluster)
    certificate = certify(tmp_path, "pay.example", "-days", "3", "-addext", "subjectAltName=DNS:pay.example")
    config = cluster.directory / "servers/h1/keeld.toml"
    config.write_text(f'gateway_certificate = "{certificate}"\n'
                      f'gateway_key = "{certificate.with_suffix(".key")}"\n{config.read_text()}')
    cluster.dev("kill", "h1", only_daemon=True)
    heal(cluster)
    assert fires("KeelCertificateExpiring", cluster, healthy)


@open_bug("no alert tells of a lost disk, if its host had not restarted since it was installed", race=True)
def test_an_alert_fires_when_a_host_has_lost_its_disk(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("teller")
    healthy = scrape(cluster)
    cluster.dev("kill", "h1", wipe=True)
    heal(cluster)
    cluster.wait_until_protected("teller")
    assert fires("KeelDamageFound", cluster, healthy)


@open_bug("a job that has ended with 0 pages the operator", race=True)
def test_a_finished_job_pages_nobody(steady_cluster):
    cluster, healthy = steady_cluster, scrape(steady_cluster)
    started(cluster, "create", "nightly", "--kind", "job", "--up-after", 0.1, "--", "swap=bonus", "exit=0")
    cluster.wait_for_vm("nightly", lambda vm: vm["state"] == "exited")
    time.sleep(1)  # For the metrics to follow.
    assert not fires("KeelVmExited", cluster, healthy)


@open_bug("the drill of a service that has a call open pages the operator", race=True)
def test_a_restore_drill_pages_nobody(start_cluster, program, tmp_path):  # noqa: F811
    cluster = start_cluster(backups=True)
    store = Store(cluster.directory / "backup.key", cluster.directory / "backups")
    with Receiver(cluster, tmp_path) as receiver:
        relay, gate = Relay(cluster, program, receiver=receiver.add_outlets()), Gate()
        healthy = scrape(cluster)
        try:
            relay.call_and_leave(relay.place(gate), keep=True)
            cluster.keel("backup", "base", relay.name)
            store.run("restore", relay.name, into=cluster, drill=True, start=True)
            cluster.wait_until_protected(f"{relay.name}-drill")
            time.sleep(1)  # For the metrics to follow.
            assert not fires("KeelCallsInDoubt", cluster, healthy)
        finally:
            gate.open()
