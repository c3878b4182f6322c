"""Two daemons under one host's name never both count."""

import re
import time
from pathlib import Path

import pytest

from harness import wait_for
from harness.load import Load

pytestmark = pytest.mark.network_faults
# Several times what a takeover needs, if one were going to happen.
WATCH_S = 4


def wait_until_one_yields(cluster, *names):
    """Returns its name."""
    def yielded():
        return [one for one in map(cluster.server, names) if one["state"] == "yielded"]
    [server] = wait_for(yielded, f"{' or '.join(names)} to exit")
    assert server["reason"].startswith("keeld: ")
    return server["name"]


@pytest.mark.parametrize("host, old, first_to_end", [
    ("h2", False, "partition"), ("h2", True, "clone"), ("h1", False, "partition"), ("h1", False, "clone")])
@pytest.mark.no_stand_ins
def test_a_clone_across_a_partition_has_no_vote(cluster, host, old, first_to_end):
    with Load.start(cluster, ["h1", "h2"], ["h3"]) as load:
        snapshot = cluster.dev("snapshot", host)["snapshot"] if old else None
        load.wait_for_progress()
        cut = cluster.dev("partition", "h1", "h2", from_=["h3", "h4", "lease-store"])
        clone = cluster.clone(host, beside="h3", restore=snapshot)
        load.assert_unanswered(time.time_ns(), WATCH_S, load.entering_at(1))
        assert cluster.server(clone["name"])["state"] in ("up", "yielded")
        load.wait_for_progress(clients=load.entering_at(0))

        if first_to_end == "partition":
            cluster.dev("heal", cut["fault"])
            wait_until_one_yields(cluster, host, clone["name"])
            load.wait_for_progress()
        cluster.dev("heal", clone["fault"])
        cluster.dev("heal")
        cluster.dev("restart", host)


@pytest.mark.parametrize("host, wipe", [("h1", True), ("h1", False), ("h2", False)])
def test_a_second_daemon_for_a_host_that_is_well_is_refused(cluster, host, wipe):
    with Load.start(cluster) as load:
        snapshot = None if wipe else cluster.dev("snapshot", host)["snapshot"]
        generations = [vm["generation"] for vm in load.wait_until_protected()]
        clone = cluster.clone(host, wipe=wipe, restore=snapshot)["name"]
        assert wait_until_one_yields(cluster, host, clone) == clone
        load.wait_for_progress(50)

        assert [vm["generation"] for vm in load.wait_until_protected()] == generations
        listed = {one["name"]: one for one in cluster.keel("host", "list")["hosts"]}[host]
        assert listed["up"] and listed["api_address"] == cluster.servers[host]["address"]
        assert cluster.server(host)["pid"] == cluster.servers[host]["pid"]


@pytest.mark.parametrize("host", ["h1", "h2"])
@pytest.mark.no_stand_ins
def test_a_frozen_host_that_a_clone_has_replaced_exits_when_it_wakes(cluster, host):
    with Load.start(cluster, ["h3"], [host, "h4"]) as load:
        cluster.dev("pause", host)
        clone = cluster.clone(host)
        load.wait_until_protected(via=["h3"])
        cluster.get("/readyz", via=[clone["name"]])
        load.wait_for_progress(20)
        cluster.dev("resume", host)
        assert wait_until_one_yields(cluster, host, clone["name"]) == host
        load.wait_for_progress(20)
        cluster.dev("heal")


def test_a_host_whose_address_is_given_another_name_does_not_find_itself(start_cluster):
    cluster = start_cluster(hosts=3)
    config = Path(cluster.servers["h3"]["data"]).parent / "keeld.toml"
    cluster.dev("kill", "h3")
    # The resolver reads this as the same address.
    config.write_text(re.sub(r'peer_address = "127\.', 'peer_address = "0x7f.', config.read_text()))
    cluster.dev("restart", "h3")
    assert cluster.get("/readyz", via=["h3"], patience=10)


@pytest.mark.no_stand_ins
def test_a_host_is_no_witness_for_what_its_clone_committed(cluster):
    """The original comes back with its RAM, and its disk is as it left it."""
    with Load.start(cluster, ["h1", "h3"]) as load:
        killed = cluster.dev("kill", "h2", only_daemon=True)["fault"]
        clone = cluster.clone("h2")
        cluster.get("/readyz", via=[clone["name"]])
        load.wait_for_progress(20)
        load.wait_until_protected(via=["h1"])
        cut = cluster.dev("partition", "h3", from_="h1")["fault"]
        load.wait_for_progress(20)

        crashed_ns = cluster.dev("kill", "h1")["time_ns"]
        cluster.dev("heal", clone["fault"], killed, cut)
        load.assert_unanswered(crashed_ns, WATCH_S)
        cluster.dev("heal")
