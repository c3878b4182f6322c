"""Placement, and what the cluster mends by itself."""

import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUILD, Teller, tally, wait_for

MIB = 1 << 20
PAGE = 4096


def on_three_racks(vm):
    racks = [replica["rack"] for replica in vm["replicas"]]
    return vm["protected"] and len(set(racks)) == len(racks) == 3


def bytes_received(cluster, host):
    metrics = cluster.call("GET", "/metrics", via=[host]).body.decode()
    return float(re.search(r'keel_network_bytes_total\{direction="received"\} (\S+)', metrics)[1])


def test_concurrent_creates_through_every_host_come_out_even(start_cluster):
    cluster = start_cluster(hosts=6, racks=3)
    program = (BUILD / "guests/settle").read_bytes()

    def create(number):
        via = [cluster.hosts[number % 6]]
        return cluster.call("PUT", f"/v1/vms/vm{number}?memory_mib=16", program, via, patience=60).status

    with ThreadPoolExecutor(12) as pool:
        assert set(pool.map(create, range(24))) == {201}
    vms = [cluster.wait_for_vm(f"vm{number}", on_three_racks) for number in range(24)]
    assert Counter(vm["primary"] for vm in vms) == dict.fromkeys(cluster.hosts, 4)


def test_a_destroyed_controllers_replicas_are_rebuilt_and_its_stale_ones_deleted(start_cluster):
    cluster = start_cluster(hosts=6, racks=3, repair_after=2)
    names = [f"vm{number}" for number in range(12)]
    for name in names:
        cluster.create_vm(name)
    lost = cluster.get("/v1/status")["controller"]
    others = [host for host in cluster.hosts if host != lost]
    busy = cluster.get(f"/v1/hosts/{lost}/report")["vms"][0]["name"]

    def repaired(vm):
        return on_three_racks(vm) and all(replica["host"] != lost for replica in vm["replicas"])

    with Teller(cluster, busy, via=others) as teller:
        lost_ns = cluster.dev("kill", lost)["time_ns"]
        for name in names:
            cluster.wait_for_vm(name, repaired, via=others, timeout=60)
        print(f"every VM was protected again after {(time.time_ns() - lost_ns) / 1e9:.1f} s")
        cluster.dev("restart", lost)
        wait_for(lambda: not cluster.get(f"/v1/hosts/{lost}/report")["replicas"], "stale replicas to go")
    assert tally(cluster, teller).exactly_once()


@pytest.mark.no_stand_ins
def test_a_host_that_returns_within_the_grace_period_keeps_its_replicas(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    cluster.dev("kill", "h3")
    cluster.send("teller", "settle a b")
    time.sleep(5)
    cluster.dev("restart", "h3")
    assert cluster.wait_until_protected("teller")["goal"]["hosts"] == ["h1", "h2", "h3"]
    assert not cluster.events(kind="goal_changed")


@pytest.mark.parametrize("rewrites", [1, 80], ids=["from the log", "by comparing pages"])
@pytest.mark.no_stand_ins
def test_a_replica_that_missed_a_hundredth_of_the_pages_gets_about_that_much(cluster, rewrites):
    cluster.create_vm("probe", "probe", memory_mib=128, hosts=["h1", "h2", "h3"])
    pages = int(cluster.send("probe", "pages"))
    cluster.send("probe", f"scribble 0 {pages} 1 {PAGE} 1", patience=60, timeout=120)
    committed = cluster.vm("probe")["committed"]
    cluster.wait_for_vm("probe", lambda vm: all(each["applied"] >= committed for each in vm["replicas"]))

    cluster.dev("kill", "h3")
    # Many rewrites of the same pages outgrow the log that the primary keeps for an absent replica.
    for seed in range(rewrites):
        cluster.send("probe", f"scribble 0 {pages} 100 {PAGE} {2 + seed}")
    before = len(cluster.events(kind="copy_started"))
    cluster.wait_for_vm("probe", lambda vm: not vm["protected"])
    cluster.dev("restart", "h3")
    cluster.wait_until_protected("probe")

    missed, received = pages / 100 * PAGE, bytes_received(cluster, "h3")
    print(f"missed {missed / MIB:.2f} of {pages * PAGE / MIB:.0f} MiB, received {received / MIB:.2f} MiB")
    assert missed <= received < 1.5 * missed
    assert rewrites == 1 or len(cluster.events(kind="copy_started")) > before
    digest = cluster.send("probe", f"digest 0 {pages}", patience=10)
    cluster.keel("vm", "move", "probe", to="h3")
    assert cluster.send("probe", f"digest 0 {pages}", patience=10) == digest


def test_a_host_that_comes_back_on_another_replicas_rack_is_replaced_and_protects_nothing(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    cluster.keel("host", "cordon", "h4")
    config = cluster.directory / "servers/h2/keeld.toml"
    config.write_text(config.read_text().replace('"r2"', '"r1"'))
    with Teller(cluster, "teller", via=["h1"]) as teller:
        cluster.dev("restart", "h2")
        wait_for(lambda: cluster.call("GET", "/readyz", via=["h2"]).status == 200, "h2 to register")
        vm = cluster.wait_for_vm("teller", lambda vm: all(r["state"] == "current" for r in vm["replicas"]))
        assert not vm["protected"]
        wait_for(lambda: b"\nkeel_vms_unprotected 1\n" in cluster.call("GET", "/metrics", via=["h1"]).body,
                 "the metric", timeout=10)
        assert not any(cluster.vm("teller", via=[host])["protected"] for host in cluster.hosts)
        assert "two replicas are on rack r1" in cluster.keel("status")["problems"][0]["reason"]
        cluster.keel("host", "uncordon", "h4")
        assert cluster.wait_for_vm("teller", on_three_racks)["goal"]["hosts"] == ["h1", "h4", "h3"]
    assert tally(cluster, teller).exactly_once()


@pytest.mark.timed
def test_a_host_that_comes_back_at_a_new_address_is_found_at_once(start_cluster):
    cluster = start_cluster(hosts=3)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])

    def protected():
        """Unlike `status` and `vm show`, this makes no host read the others' records."""
        return cluster.get("/v1/hosts/-/report", via=["h1"])["vms"][0]["protected"]

    with Teller(cluster, "teller", via=["h3"]) as teller:
        time.sleep(20)  # The hosts' regular listings are then 8 to 48 s apart.
        cluster.dev("kill", "h2")
        wait_for(lambda: not protected(), "h1 to miss it")
        moved = cluster.clone("h2")["name"]
        wait_for(lambda: cluster.call("GET", "/readyz", via=[moved]).status == 200, "h2 to register")
        wait_for(protected, "h1 to find it", timeout=3)
        assert teller.outage_s(cluster.dev("kill", "h1")["time_ns"]) < 3
    assert tally(cluster, teller).exactly_once()
