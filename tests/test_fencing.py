"""A primary that wakes from a freeze changes nothing, whether or not it notices that it has been replaced."""

import time

import pytest

from harness import Teller, tally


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


# The lease lasts 1 s.
@pytest.mark.parametrize("freeze_s", [0.85, 0.95, 1.05, 1.2, 10])
def test_a_frozen_primary_changes_nothing_when_it_wakes(cluster, freeze_s):
    members = ["h1", "h2", "h3"]
    first = cluster.create_vm("teller", hosts=members)
    # One client stays with the frozen host, so that work waits there when it wakes.
    with Teller(cluster, "teller", via=["h2", "h3"]) as moving, \
            Teller(cluster, "teller", via=["h1"], name="loyal", patience=30) as loyal:
        frozen_ns = cluster.dev("pause", "h1")["time_ns"]
        time.sleep(max(0, freeze_s - (time.time_ns() - frozen_ns) / 1e9))
        cluster.dev("resume", "h1")
        assert moving.outage_s(frozen_ns) < 3
        loyal.wait_for_progress(50)
        vm = cluster.wait_until_protected("teller")

    assert tally(cluster, moving, loyal).exactly_once()
    assert_generations_never_go_back(cluster)
    assert sorted(one["host"] for one in vm["replicas"]) == members
    assert_replicas_agree(cluster, members)
    if freeze_s == 10:
        assert vm["primary"] != "h1" and vm["generation"] == first["generation"] + 1
