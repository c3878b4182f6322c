"""A host that returns with an old disk never makes a VM go back."""

import contextlib
import os
import signal
import time

import pytest

from harness import CommandFailed, wait_for
from harness.load import VMS, Load
from test_revocation import issue, status

pytestmark = pytest.mark.network_faults
# Several times what a takeover needs, if one were going to happen.
WATCH_S = 4


def assert_paused_for(cluster, absent, via):
    for name in VMS:
        cluster.wait_for_vm(name, lambda vm: vm["state"] == "paused" and absent in vm["reason"], [via])


@pytest.mark.parametrize("old, behind, cut_from_store, age_s", [
    ("h2", "h3", True, 3), ("h3", "h2", True, 0.3), ("h2", "h3", False, 0.3), ("h3", "h2", False, 3)])
@pytest.mark.no_stand_ins
def test_a_backups_old_disk_and_a_laggard_wait_for_the_primary(cluster, old, behind, cut_from_store, age_s):
    with Load.start(cluster) as load:
        cuts = [cluster.dev("partition", behind, from_="h1")["fault"]]
        if cut_from_store:
            cuts.append(cluster.dev("partition", old, from_="lease-store")["fault"])
        snapshot = cluster.dev("snapshot", old)["snapshot"]
        load.wait_for_progress()
        time.sleep(age_s)

        crashed_ns = cluster.dev("kill", "h1")["time_ns"]
        cluster.dev("heal", cluster.dev("kill", old, restore=snapshot)["fault"], *cuts)
        load.assert_unanswered(crashed_ns, WATCH_S)
        assert_paused_for(cluster, "h1", via=behind)
        cluster.dev("restart", "h1")


@pytest.mark.timed
@pytest.mark.no_stand_ins
def test_the_primarys_old_disk_and_a_laggard_wait_for_the_third(cluster):
    with Load.start(cluster) as load:
        lag = cluster.dev("partition", "h3", from_="h1")["fault"]
        load.wait_for_progress(20)
        snapshot = cluster.dev("snapshot", "h1")["snapshot"]
        time.sleep(0.2)
        cluster.dev("partition", "h2")
        crash = cluster.dev("kill", "h1", restore=snapshot)
        cluster.dev("heal", lag, crash["fault"])
        load.assert_unanswered(crash["time_ns"], WATCH_S)

        cluster.dev("heal")
        assert load.outage_s(time.time_ns()) < 3


@pytest.mark.parametrize("old", ["h1", "h2"])
@pytest.mark.no_stand_ins
def test_an_old_disk_is_harmless_when_every_host_reboots(cluster, old):
    with Load.start(cluster) as load:
        cluster.dev("partition", "h3", from_="h1")
        snapshot = cluster.dev("snapshot", old)["snapshot"]
        load.wait_for_progress(20)
        cluster.dev("kill", *cluster.hosts)
        cluster.dev("kill", old, restore=snapshot)
        cluster.dev("heal")


@pytest.mark.no_stand_ins
def test_a_disk_that_goes_back_under_a_host_that_stays_up_is_not_vouched_for(cluster):
    """What the daemon has left in RAM is of the newer disk."""
    with Load.start(cluster) as load:
        cut = cluster.dev("partition", "h3", from_="h1")["fault"]
        snapshot = cluster.dev("snapshot", "h2")["snapshot"]
        load.wait_for_progress(20)
        crashed_ns = cluster.dev("kill", "h1")["time_ns"]
        killed = cluster.dev("kill", "h2", only_daemon=True)["fault"]
        data = cluster.directory / "servers/h2/data"
        for file in data.iterdir():  # In place, as a snapshot of its block device would be put back.
            file.unlink()
        for file in (cluster.directory / f"snapshots/{snapshot}/h2").iterdir():
            file.rename(data / file.name)
        cluster.dev("heal", killed, cut)
        load.assert_unanswered(crashed_ns, WATCH_S)
        assert_paused_for(cluster, "h1", via="h3")
        cluster.dev("restart", "h1")


@pytest.mark.no_stand_ins
def test_a_disk_from_before_a_failover_forgets_no_promise(cluster):
    """The old primary wakes to a backup that is back in its generation."""
    with Load.start(cluster, ["h3"], ["h1"]) as load:
        snapshot = cluster.dev("snapshot", "h2")["snapshot"]
        frozen_ns = cluster.dev("pause", "h1")["time_ns"]
        load.wait_for_progress(20, load.entering_at(0))
        cluster.dev("partition", "h1", from_=["h3", "h4", "lease-store"])
        cluster.dev("heal", cluster.dev("kill", "h2", restore=snapshot)["fault"])
        cluster.dev("resume", "h1")
        time.sleep(WATCH_S)
        load.check_no_count_repeats()
        assert all(event["time_ns"] < frozen_ns for event in cluster.events(host="h1", kind="unpaused"))
        cluster.dev("heal")


def undo_a_reply_on_two_disks(cluster, after_s):
    """Returns that reply."""
    cluster.create_vm("vm", guest="counter", hosts=["h1", "h2", "h3"])
    cluster.dev("kill", "h3")
    cluster.send("vm", "count")
    snapshots = {host: cluster.dev("snapshot", host)["snapshot"] for host in ("h1", "h2")}
    confirmed = cluster.send("vm", "count")
    time.sleep(after_s)
    for host, snapshot in snapshots.items():
        cluster.dev("kill", host, restore=snapshot)
    cluster.dev("heal")
    return confirmed


def test_two_disks_that_go_back_by_a_moment_beside_a_laggard_wait_for_consent(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    confirmed = undo_a_reply_on_two_disks(cluster, after_s=1)
    cluster.wait_for_vm("vm", lambda vm: "no replica that answers has it" in vm["reason"])
    cluster.dev("kill", *cluster.hosts)  # No restart forgets it.
    cluster.dev("heal")
    cluster.wait_for_vm("vm", lambda vm: "no replica that answers has it" in vm["reason"])
    cluster.recover("vm")
    assert int(cluster.send("vm", "count")) in (int(confirmed) - 1, int(confirmed))
    cluster.wait_until_protected("vm")
    cluster.dev("kill", cluster.get("/v1/vms/vm")["primary"])
    assert cluster.send("vm", "count")


def bring_a_good_disk_back_after_an_old_one(cluster, tmp_path):
    """Returns the last reply, which only h1 then has."""
    cluster.create_vm("vm", guest="counter", hosts=["h1", "h2", "h3"])
    cluster.dev("kill", "h3")
    cluster.send("vm", "count")
    old = cluster.dev("snapshot", "h1", "h2")["snapshot"]
    confirmed = [cluster.send("vm", "count") for _ in range(3)][-1]
    time.sleep(1)
    good = cluster.dev("snapshot", "h1")["snapshot"]
    cluster.dev("kill", "h1", "h2", restore=old)
    cluster.dev("heal")
    waiting = cluster.wait_for_vm("vm", lambda vm: "no replica that answers has it" in vm["reason"])
    assert waiting["state"] == "paused"
    cluster.keel("vm", "export", "vm", tmp_path / "export")

    os.kill(cluster.server("h1")["pid"], signal.SIGTERM)
    wait_for(lambda: cluster.server("h1")["state"] != "up", "h1 to stop")
    cluster.dev("kill", "h1", restore=good)
    cluster.dev("restart", "h1")
    wait_for(lambda: cluster.events(host="h1", kind="disk_renewed"), "h1 to take its disk for an old one")
    cluster.wait_for_vm("vm", lambda vm: "no replica that answers has it" in vm["reason"])
    return confirmed


@pytest.mark.parametrize("frozen", ["never", "for a while", "for good"])
def test_a_good_disk_that_comes_back_after_an_old_one_is_recovered_from(start_cluster, tmp_path, frozen):
    cluster = start_cluster(hosts=3, racks=3)
    confirmed = bring_a_good_disk_back_after_an_old_one(cluster, tmp_path)
    plan = cluster.get("/v1/vms/vm/recover", via=["h1"])
    assert plan["survivor"] == "h1"
    if frozen != "never":
        cluster.dev("pause", "h1")
        for _ in range(2):  # A repeat is no consent.
            with pytest.raises(CommandFailed, match="lose more than that plan showed"):
                cluster.keel("vm", "recover", "vm", accept_loss=True, plan=plan["plan"], no_wait=True)
        force = f"/v1/vms/vm/recover?generation={cluster.vm('vm', via=['h2'])['generation']}"
        assert cluster.call("POST", force, via=["h2"]).status == 400
        refusal = cluster.call("POST", f"{force}&plan={plan['plan']}", via=["h2"])
        assert b"lose more than that plan showed" in refusal.body
        plan = cluster.get("/v1/vms/vm/recover", via=["h3"])
        assert plan["survivor"] == "h2"
        if frozen == "for good":
            cluster.keel("vm", "recover", "vm", accept_loss=True, plan=plan["plan"], no_wait=True)
            return
        cluster.dev("resume", "h1")
        wait_for(lambda: all(b'"survivor":"h1"' in cluster.call("GET", "/v1/vms/vm/recover", via=[host]).body
                             for host in cluster.hosts), "h1 to answer")
    # Consent to a greater loss covers a smaller one.
    cluster.keel("vm", "recover", "vm", accept_loss=True, plan=plan["plan"])
    assert int(cluster.send("vm", "count")) == int(confirmed) + 1


def test_a_worse_plan_that_another_operator_was_shown_is_no_consent(start_cluster, tmp_path):
    cluster = start_cluster(hosts=3, racks=3)
    ana = issue(cluster, "ana", operator=True)
    bring_a_good_disk_back_after_an_old_one(cluster, tmp_path)
    seen = cluster.get("/v1/vms/vm/recover", via=["h1"])
    assert seen["survivor"] == "h1"
    cluster.dev("kill", "h1")
    assert status(cluster, ana, "h3", target="/v1/vms/vm/recover") == 200
    mistyped = "0-0-" + seen["plan"].rpartition("-")[2]
    refusals = {None: "given_up", seen["plan"]: "lose more", mistyped: "no plan", "7": "no plan"}
    for plan, why in refusals.items():
        with pytest.raises(CommandFailed, match=why) as refusal:
            cluster.keel("vm", "recover", "vm", accept_loss=True, plan=plan, no_wait=True)
        assert refusal.value.code == 3
    assert not cluster.events(kind="claimed", detail="forced")


def test_two_disks_that_go_back_unseen_pay_nothing_twice(start_cluster):
    """With the lease store down too, only the bank can show that this was no power cut."""
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("vm", hosts=["h1", "h2", "h3"])
    cluster.dev("kill", "h3", "lease-store")
    assert cluster.send("vm", "settle first paid") == "settled 1"
    snapshot = cluster.dev("snapshot", "h1", "h2")["snapshot"]
    assert cluster.send("vm", "settle second paid") == "settled 2"
    cluster.dev("kill", "h1", "h2", restore=snapshot)
    cluster.dev("heal")
    cluster.wait_for_vm("vm", lambda vm: vm["state"] == "halted")
    with contextlib.suppress(TimeoutError):
        assert cluster.call("PUT", "/v1/vms/vm/inbox/again/1", b"settle second paid", timeout=1).status != 200
    assert [entry["number"] for entry in cluster.audit() if entry["kind"] in ("applied", "resent")] == [1, 2]


def test_two_disks_that_go_back_by_some_seconds_beside_a_laggard_are_noticed(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("vm", guest="counter", hosts=["h1", "h2", "h3"])
    cluster.dev("kill", "h3")
    snapshots = {host: cluster.dev("snapshot", host)["snapshot"] for host in ("h1", "h2")}
    cluster.send("vm", "count")
    time.sleep(13)  # The lease store hears of a position within 10 s.
    for host, snapshot in snapshots.items():
        cluster.dev("kill", host, restore=snapshot)
    cluster.dev("heal")
    with pytest.raises(TimeoutError):
        cluster.send("vm", "count", patience=WATCH_S)
    for host in snapshots:
        wait_for(lambda: cluster.events(kind="disk_renewed", host=host)[1:], f"{host} to notice")
