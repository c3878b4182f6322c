"""Each rule in docs/alerts.yml fires on what the hosts report during the real fault, and not before it.

Alerts wait for minutes, so Prometheus's own rule tester replays the scrapes: the healthy one for half an
hour, and then the fault, whose gauges stay as they are and whose counters grow as they did in real time.
"""

import itertools
import json
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
import yaml

from backup_store import Store, await_backups
from harness import BUILD, keel, wait_for
from harness.etcd_chaos.history import History
from https_receiver import BREAK, Gate, Receiver
from keel_client import Client, Profile
from test_damaged_disks import heal
from test_disks import OwnDisk
from test_gateway import Web, certify
from test_http_outlets import Relay, program  # noqa: F401
from test_languages import GO, SOURCES, output
from test_restart import start

RULES = Path(__file__).parents[1] / "docs/alerts.yml"
ALERTS = [rule["alert"] for rule in yaml.safe_load(RULES.read_text())["groups"][0]["rules"]]
HOSTS = ["h1", "h2", "h3"]
MINUTES = 30
FAULTS = {}


def fault(*alerts):
    """The function makes the fault. It may return what keeps it going between two scrapes."""
    return lambda function: FAULTS.update(dict.fromkeys(alerts, function)) or function


def scrape(cluster):
    def of_host(host):
        try:
            text = cluster.call("GET", "/metrics", via=[host], timeout=0).body.decode()
        except TimeoutError:
            text = ""
        found = re.findall(r"^(keel_\w+)(?:\{(.*)\})? (\S+)$", text, re.M) + [("up", "", bool(text))]
        # The tester's clock starts at 0.
        return {f'{name}{{job="keel",instance="{host}",{labels}}}':
                float(value) - (time.time() if "timestamp" in name else 0) for name, labels, value in found}

    with ThreadPoolExecutor() as pool:
        return {series: value for one in pool.map(of_host, cluster.hosts) for series, value in one.items()}


def replay(alert, healthy, first, second, seconds, file):
    """Gives promtool's complaint, if any. `seconds` lie between the two scrapes of the fault."""
    def values(series):
        before = f"{healthy[series]:f}+0x{MINUTES - 1}" if series in healthy else f"_x{MINUTES}"
        if series not in second:
            return f"{before} stale"
        counts = re.match(r"\w+_(total|bucket)\{", series)
        growth = max(second[series] - first.get(series, 0), 0) * 60 / seconds if counts else 0
        return f"{before} {second[series]:f}+{growth:f}x{MINUTES}"

    def fired(minutes):
        return f'max(max_over_time(ALERTS{{alertname="{alert}",alertstate="firing"}}[{minutes}m]))'

    file.write_text(yaml.safe_dump({"rule_files": [str(RULES)], "tests": [{
        "interval": "1m",
        "input_series": [{"series": series, "values": values(series)} for series in healthy | second],
        "promql_expr_test": [
            {"expr": fired(MINUTES), "eval_time": f"{MINUTES - 1}m", "exp_samples": []},
            {"expr": fired(15), "eval_time": f"{MINUTES + 15}m", "exp_samples": [{"value": 1}]},
        ]}]}))
    done = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
    return done.stdout + done.stderr if done.returncode else None


def send_in_vain(cluster, vm, text):
    with suppress(TimeoutError):
        cluster.call("PUT", f"/v1/vms/{vm}/inbox/vain/1", text.encode(), patience=0.5, timeout=0)


def shorten(cluster, certificate):
    """Signs it anew, to expire in two days."""
    def signed(pem, *signer):
        return subprocess.check_output(["openssl", "x509", "-days", "2", *signer], input=pem)

    key = cluster.directory / "authority/key.pem"
    if certificate.name == "ca.pem":
        certificate.write_bytes(signed(certificate.read_bytes(), "-signkey", key))
    else:
        keep = ["-copy_extensions", "copyall"]
        request = signed(certificate.read_bytes(), "-x509toreq", *keep, "-signkey",
                         certificate.with_name("key.pem"))
        certificate.write_bytes(
            signed(request, "-req", *keep, "-CA", key.with_name("certificate.pem"), "-CAkey", key))


@fault("KeelVmHalted")
def the_bank_forgets(c):
    c.dev("kill", "bank", wipe=True)
    c.dev("restart", "bank")
    send_in_vain(c, "teller", "settle after paid")


@fault("KeelBackupBehind")
def the_folder_of_backups_is_unmounted(c):
    await_backups(c, "teller")
    (c.directory / "backups").rename(c.directory / "away")
    c.send("teller", "settle after paid")
    c.wait_for_vm("teller", lambda vm: vm["backup"] and vm["backup"]["lag_s"] > 10)


@fault("KeelBackupMissing", "KeelBackupNotConfigured")
def only_the_primary_is_told_of_backups(c):
    with open(c.directory / "servers/h1/keeld.toml", "a") as settings:
        settings.write(Store(c.directory / "backup.key", c.directory).make_key())
    c.dev("restart", "h1")
    wait_for(lambda: c.call("GET", "/readyz", via=["h1"]).status == 200, "h1 to be ready")
    c.create_vm("second", hosts=HOSTS, memory_mib=8)


@fault("KeelVmPaused")
def both_backups_die(c):
    c.dev("kill", "h2", "h3")


@fault("KeelVmHostsDown", "KeelClusterDown")
def all_three_hosts_die(c):
    c.dev("kill", *HOSTS)


@fault("KeelVmAwaitsHost")
def a_host_does_not_return_from_a_power_cut(c):
    c.dev("kill", *HOSTS)
    c.dev("restart", "h2", "h3")


@fault("KeelReplicasUnexplained")
def a_record_is_deleted(c):
    subprocess.run([*History(c).etcdctl, "del", "/keel/vms/teller"], check=True)


@fault("KeelLeaseStoreNeedsRebuild")
def the_lease_store_is_emptied(c):
    c.dev("delete-records")


@fault("KeelVmExited")
def a_guest_aborts(c):
    c.create_vm("probe", guest="probe")
    send_in_vain(c, "probe", "abort")


@fault("KeelServiceFailing")
def a_handler_panics(c):
    output(GO, "build", "-o", c.directory / "flawed", SOURCES / "flawed.go")
    c.keel("vm", "create", "shop", program=c.directory / "flawed", http=8080, env="FLAW=panics")
    c.send("shop", "pay")


@fault("KeelSwapsOwed")
def a_service_crashes_before_it_reads_an_outcome(c):
    output(GO, "build", "-o", c.directory / "debtor", SOURCES / "debtor.go")
    c.keel("vm", "create", "debtor", program=c.directory / "debtor", http=8080, restart="always")
    for number, path in enumerate(["/post?1", "/crash"], 1):
        c.call("PUT", f"/v1/vms/debtor/inbox/desk/{number}?path={path}", patience=30)


@fault("KeelCallsInDoubt")
def a_service_without_keys_breaks_a_connection(c):
    output(GO, "build", "-o", c.directory / "relay", SOURCES / "relay.go")
    with Receiver(c, c.directory) as receiver:
        relay = Relay(c, c.directory / "relay", receiver=receiver.add_outlets())
        relay.call(relay.place(BREAK))


@fault("KeelCallStuck")
def a_bank_keeps_failing_one_payment(c):
    output(GO, "build", "-o", c.directory / "relay", SOURCES / "relay.go")
    with Receiver(c, c.directory) as receiver:
        relay = Relay(c, c.directory / "relay", receiver=receiver.add_outlets())
        relay.call_and_leave(relay.place(*[BREAK] * 99, outlet="keyed"), keep=True)
    c.wait_for_vm(relay.name, lambda vm: vm["oldest_call_ms"] > 10_000)


@fault("KeelKeysFull")
def keys_fill_their_room(c):
    output(GO, "build", "-o", c.directory / "exposed", SOURCES / "exposed.go")
    web = Web(c, c.directory / "exposed", "--key-room", 8)
    for number in range(10):
        web.ask("/?size=1000000", headers={"Idempotency-Key": str(number)})


@fault("KeelVmStuckStarting")
def an_import_is_abandoned(c):
    assert c.call("PUT", "/v1/vms/copy/import?memory_mib=8&generation=1&hosts=h1,h2,h3").status == 201


@fault("KeelVmUnprotected", "KeelHostDown", "KeelFailover")
def the_primary_dies_with_no_host_to_spare(c):
    c.dev("kill", "h1")


@fault("KeelLeaseStoreDown")
def the_lease_store_dies(c):
    c.dev("kill", *c.lease_members[:2])


@fault("KeelLeaseStoreMemberDown")
def one_member_of_the_lease_store_dies(c):
    c.dev("kill", c.lease_members[0])


@fault("KeelLeaseStoreAlarm")
def the_lease_store_runs_out_of_space(c):
    for member in c.lease_members:
        script = c.directory / "servers" / member / "run"
        script.write_text(script.read_text().replace("exec etcd", "exec etcd --quota-backend-bytes 1000000"))
    c.dev("restart", *c.lease_members)
    put = [*History(c).etcdctl, "put", "ballast"]
    wait_for(lambda: b"space exceeded" in subprocess.run(put, input=b"x" * 10**6, capture_output=True).stderr,
             "etcd to be full")


@fault("KeelOutletFailing")
def the_bank_dies(c):
    c.dev("kill", "bank")
    send_in_vain(c, "teller", "settle after paid")
    wait_for(lambda: c.events(kind="stream_failed"), "the failure")


@fault("KeelDamageFound")
def an_image_rots(c):
    data = Path(c.servers["h2"]["data"]) / "data"
    # The program is most of what the log begins with.
    wait_for(lambda: data.read_bytes()[100_000:100_100].strip(b"\0"), "the program")
    with data.open("r+b") as file:
        file.seek(100_000)
        file.write(b"rot")
    wait_for(lambda: c.events(kind="replica_damaged"), "the scrub", timeout=90)


@fault("KeelDiskFilling")
def a_disk_is_small(c):
    OwnDisk(c, "h3")


@fault("KeelCommitsSlow")
def the_backups_are_far_away(c):
    c.dev("slow-net", "h1", delay_ms=30)
    return lambda: c.send("teller", "count", patience=5)


@fault("KeelInboxFull")
def a_guest_takes_no_requests(c):
    c.dev("kill", "h2", "h3")

    numbers = itertools.count(1)

    def flood():
        """With plain requests, since an inbox numbers none until a primary has answered it."""
        with Client(Profile([c.servers["h1"]["address"]], c.tls)) as client, ThreadPoolExecutor(200) as pool:
            targets = [f"/v1/vms/teller/inbox/flood/{next(numbers)}" for _ in range(200)]
            for reply in [pool.submit(client.call, "PUT", target, bytes(65536), timeout=2, vm_id="")
                          for target in targets]:
                reply.exception()
    return flood


@fault("KeelTunDeviceFailing")
def the_tun_device_was_never_made(c):
    c.add_settings('\n[network]\ntun_device = "keel0"\n', check="/healthz")


@fault("KeelCertificateExpiring")
def the_authority_is_about_to_expire(c):
    shorten(c, c.directory / "servers/h1/ca.pem")
    os.kill(c.server("h1")["pid"], signal.SIGHUP)


@fault("KeelPeerCertificateExpiring")
def a_lease_members_certificate_is_about_to_expire(c):
    shorten(c, c.directory / "servers/lease3/certificate.pem")
    c.dev("restart", "lease3")


@pytest.mark.network_faults
@pytest.mark.parametrize("alert", ALERTS)
def test_the_alert_fires_on_the_real_fault(start_cluster, tmp_path, alert):
    c = start_cluster(hosts=4 if alert == "KeelVmHostsDown" else 3, racks=3,
                      backups=alert == "KeelBackupBehind")
    if alert == "KeelDiskFilling":  # The machine's own disk may be as full as the alert's limit.
        for host in HOSTS:
            OwnDisk(c, host).resize("20g")
    c.create_vm("teller", hosts=HOSTS, memory_mib=8)
    c.send("teller", "settle before paid")
    healthy = scrape(c)
    keep_going = FAULTS[alert](c) or (lambda: None)
    complaints = []

    def fires():
        began, first = time.monotonic(), scrape(c)
        keep_going()
        second = scrape(c)
        seconds = time.monotonic() - began
        complaints.append(replay(alert, healthy, first, second, seconds, tmp_path / "test.yml"))
        return complaints[-1] is None

    with suppress(TimeoutError):
        wait_for(fires, alert)
    assert complaints[-1] is None


def firing(alerts, cluster, healthy):
    """Those that would, if the hosts went on reporting what they do now."""
    now = scrape(cluster)
    complaints = {one: replay(one, healthy, now, now, 1, cluster.directory / "alert.yml") for one in alerts}
    assert all(one is None or "got: nil" in one for one in complaints.values()), complaints
    return [alert for alert in alerts if complaints[alert] is None]


def test_a_lost_disk_raises_an_alert_and_a_new_host_does_not(start_cluster):
    c = start_cluster(hosts=3, racks=3)
    c.create_vm("teller")
    healthy = scrape(c)
    assert not firing(["KeelDamageFound"], c, healthy)
    c.dev("kill", "h1", wipe=True)
    heal(c)
    wait_for(lambda: c.events(kind="disk_renewed", host="h1")[1:], "h1 to notice")
    assert firing(["KeelDamageFound"], c, healthy)


def test_a_job_pages_only_if_it_fails(steady_cluster):
    c, healthy = steady_cluster, scrape(steady_cluster)
    for code, pages in (0, []), (1, ["KeelVmExited"]):
        # The command itself fails if it sees the job fail.
        start(c, "create", f"job{code}", "--kind", "job", "--up-after", 0, "--", f"exit={code}")
        c.wait_for_vm(f"job{code}", lambda vm: vm["state"] == "exited")
        assert firing(["KeelVmExited"], c, healthy) == pages


def test_a_restore_drill_pages_nobody(start_cluster, program, tmp_path):  # noqa: F811
    c = start_cluster(backups=True)
    store = Store(c.directory / "backup.key", c.directory / "backups")
    with Receiver(c, tmp_path) as receiver:
        relay, gate = Relay(c, program, receiver=receiver.add_outlets()), Gate()
        healthy = scrape(c)
        try:
            relay.call_and_leave(relay.place(gate), keep=True)
            c.keel("backup", "base", relay.name)
            store.run("restore", relay.name, into=c, drill=True, start=True)
            c.wait_for_vm(f"{relay.name}-drill", lambda vm: vm["state"] == "running" and vm["calls_in_doubt"])
            assert not firing(["KeelCallsInDoubt", "KeelSwapsOwed", "KeelOutletFailing"], c, healthy)
        finally:
            gate.open()


def doctors_warnings(c):
    done = subprocess.run([BUILD / "bin/keel", "--json", "doctor", "--config",
                           c.directory / "servers/h1/keeld.toml"], capture_output=True)
    return {check["check"]: check["found"] for check in json.loads(done.stdout)["checks"]
            if "certificate" in check["check"] and check["verdict"] != "ok"}


def test_the_gateways_certificate_is_watched_until_the_host_has_read_a_new_one(steady_cluster, tmp_path):
    def issue(days):
        return certify(tmp_path, "pay.example", "-days", days, "-addext", "subjectAltName=DNS:pay.example")

    c, healthy, certificate = steady_cluster, scrape(steady_cluster), issue("3")
    config = c.directory / "servers/h1/keeld.toml"
    config.write_text(f'gateway_certificate = "{certificate}"\n'
                      f'gateway_key = "{certificate.with_suffix(".key")}"\n{config.read_text()}')
    c.dev("kill", "h1", only_daemon=True)
    heal(c)
    assert "CN=pay.example" in doctors_warnings(c)["gateway's certificate"]
    issue("900")
    assert not doctors_warnings(c) and firing(["KeelCertificateExpiring"], c, healthy)
    os.kill(c.server("h1")["pid"], signal.SIGHUP)
    wait_for(lambda: not firing(["KeelCertificateExpiring"], c, healthy), "the alert to end")


def test_doctor_and_metrics_name_each_certificate_that_is_about_to_expire(start_cluster):
    c = start_cluster(hosts=3, racks=3)

    def warnings():
        return doctors_warnings(c)

    def expiring():
        return {re.search("CN=([^,]*)", series)[1] for series, left in scrape(c).items()
                if series.startswith("keel_peer_certificate") and left < 3 * 86400}

    assert (warnings(), expiring()) == ({}, set())
    c.create_vm("teller")
    profile = keel("cert", "issue", "branch", vm="teller", dir=c.directory)["profile"]
    for folder in ("servers/bank", "clients/branch"):
        shorten(c, c.directory / folder / "certificate.pem")
    c.dev("restart", "bank")
    with Client(profile) as client:
        client.inbox("teller", "branch").send("settle key paid")
    wait_for(lambda: expiring() == {"bank", "branch"}, "the hosts to meet both")
    assert warnings() == {"servers' certificates": "valid for 1 more days, until CN=bank,OU=bank expires"}

    shorten(c, c.directory / "servers/h1/ca.pem")
    assert re.match("valid for 1 more days, until .*OU=authority", warnings()["certificate"])


def test_an_issued_certificate_ends_with_its_authority_and_the_command_says_so(cluster):
    def issue():
        command = [BUILD / "bin/keel", "cert", "issue", "late", "--operator", "--dir", cluster.directory]
        return subprocess.run(command, capture_output=True, text=True, check=True).stderr

    def end_of(file):
        return subprocess.check_output(["openssl", "x509", "-noout", "-enddate", "-in", file])

    assert issue() == ""
    shorten(cluster, cluster.directory / "ca.pem")
    (cluster.directory / "authority/certificate.pem").write_bytes((cluster.directory / "ca.pem").read_bytes())
    assert "authority" in issue()
    assert end_of(cluster.directory / "clients/late/certificate.pem") == end_of(cluster.directory / "ca.pem")
