"""A primary that wakes from a freeze changes nothing, whether or not it notices that it has been replaced."""

import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import BUILD, Teller, tally, wait_for


def replica(cluster, host):
    return cluster.get(f"/v1/hosts/{host}/replicas/teller", via=[host])


def assert_generations_never_go_back(cluster):
    """At the bank, and on each replica."""
    applied = [entry["generation"] for entry in cluster.audit() if entry["kind"] == "applied"]
    assert applied == sorted(applied)
    for host in cluster.hosts:
        taken = [event["generation"] for event in cluster.events(host=host, vm="teller")
                 if event["kind"] in ("promised", "accepted")]
        assert taken == sorted(taken)


def assert_replicas_agree(cluster, hosts):
    def agree(_):
        replicas = [replica(cluster, host) for host in hosts]
        return all(one["stable"] and one["digests"] == replicas[0]["digests"] for one in replicas)
    cluster.wait_for_vm("teller", agree)


@pytest.mark.timed
# A replica grants 1 s, every 0.1 s, and the holder counts on 0.94 s of that. None stands for a race that
# either side may win. A freeze of no set length lasts until another host has claimed the VM.
@pytest.mark.parametrize("freeze_s, lease_ends, replaced", [
    (0.4, False, False), (0.85, None, None), (0.95, True, None), (1.05, True, None), (1.2, True, None),
    (None, True, True), (10, True, True)])
@pytest.mark.no_stand_ins
def test_a_frozen_primary_changes_nothing_when_it_wakes(cluster, freeze_s, lease_ends, replaced):
    members = ["h1", "h2", "h3"]
    first = cluster.create_vm("teller", hosts=members)
    # One client stays with the frozen host, so that work waits there when it wakes.
    with Teller(cluster, "teller", via=["h2", "h3"]) as moving, \
            Teller(cluster, "teller", via=["h1"], name="loyal", patience=30) as loyal:
        frozen_ns = cluster.dev("pause", "h1")["time_ns"]
        if freeze_s:
            time.sleep(max(0, freeze_s - (time.time_ns() - frozen_ns) / 1e9))
        else:
            wait_for(lambda: cluster.events(kind="claimed", detail="failover"), "a claim")
        cluster.dev("resume", "h1")
        assert moving.outage_s(frozen_ns) < 3
        loyal.wait_for_progress(50)
        vm = cluster.wait_until_protected("teller")

    assert tally(cluster, moving, loyal).exactly_once()
    assert_generations_never_go_back(cluster)
    assert sorted(one["host"] for one in vm["replicas"]) == members
    assert_replicas_agree(cluster, members)

    noticed = {event["kind"] for event in cluster.events(host="h1", generation=first["generation"])
               if event["time_ns"] > frozen_ns}
    did_end, was_replaced = bool(noticed & {"paused", "deposed"}), vm["generation"] > first["generation"]
    assert lease_ends in (None, did_end) and replaced in (None, was_replaced)
    if was_replaced and "deposed" not in noticed:
        # A backup gave up its claim as h1 woke, so h1 had to take a generation past that claim's.
        given_up = cluster.events(kind="claim_lost", detail="the holder was heard again")
        [passing] = cluster.events(kind="handing_over")
        assert "a claim that no host followed up" in passing["detail"]
        assert (vm["primary"], vm["generation"]) == ("h1", max(claim["generation"] for claim in given_up) + 1)
    else:
        assert was_replaced == ("deposed" in noticed)
    if replaced:
        assert vm["primary"] != "h1" and vm["generation"] == first["generation"] + 1


@contextmanager
def reckless_daemon(cluster, host):
    """Runs the host with reckless-holder.patch while the block lasts."""
    subprocess.run(["ninja", "-C", BUILD, "reckless-keeld"], check=True)
    script = Path(cluster.servers[host]["data"]).parent / "run"
    usual = script.read_text()
    script.write_text(usual.replace("exec keeld", f"exec '{BUILD}/tests/reckless/reckless-keeld'"))
    cluster.dev("restart", host)
    yield
    script.write_text(usual)
    cluster.dev("restart", host)


def offer(cluster, host, number, body):
    """Leaves an instruction with the host, which must not be able to answer it."""
    with pytest.raises(TimeoutError):
        cluster.call("PUT", f"/v1/vms/teller/inbox/stray/{number}", body, [host], patience=0.2, timeout=0)


@pytest.mark.network_faults
@pytest.mark.no_stand_ins
def test_a_woken_primary_that_really_writes_is_refused_by_both_replicas_and_the_bank(cluster):
    def outside_world():
        replicas = [replica(cluster, host) for host in ("h2", "h3")]
        applied = [entry for entry in cluster.audit() if entry["kind"] == "applied"]
        return [(one["last"], one["digests"]) for one in replicas], applied

    def refused_by_all():
        replicas = {event["host"] for event in cluster.events(kind="refused", generation=old)}
        return replicas >= {"h2", "h3"} and "stale_generation" in (entry["kind"] for entry in cluster.audit())

    with reckless_daemon(cluster, "h1"):
        old = cluster.create_vm("teller", hosts=["h1", "h2", "h3"])["generation"]
        with Teller(cluster, "teller", via=["h2", "h3"]) as teller:
            # It freezes with committed output that it has not been able to send.
            cluster.dev("partition", "h1", from_="bank")
            offer(cluster, "h1", 1, b"settle committed 1")
            cluster.dev("pause", "h1")
            time.sleep(10)
            teller.wait_for_progress()
        assert_replicas_agree(cluster, ["h2", "h3"])
        before = outside_world()

        cluster.dev("heal")
        written = replica(cluster, "h1")["last"]
        offer(cluster, "h1", 2, b"settle never 1")
        wait_for(refused_by_all, "refusals")
        last = replica(cluster, "h1")["last"]
        assert last["generation"] == old and last["number"] > written["number"]
        assert outside_world() == before

    cluster.wait_until_protected("teller")
    assert_replicas_agree(cluster, ["h1", "h2", "h3"])
    assert_generations_never_go_back(cluster)
    assert tally(cluster, teller).exactly_once()
    assert cluster.send("teller", "settle committed 2").endswith("the key holds 1")
    assert cluster.send("teller", "settle never 2").startswith("settled")
