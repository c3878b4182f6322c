"""Taking hosts out of service, and putting them back."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from harness import BUILD, CommandFailed, Teller, processes, tally, wait_for
from harness.etcd_chaos.history import History


class OneTryTeller(Teller):
    """Any request that fails, or gets another status than 200, fails the test."""

    def __init__(self, cluster, vm, via, name):
        super().__init__(cluster, vm, [via], patience=10, name=name)
        self.api.call = lambda method, target, body, timeout: self.api.once(method, target, body)


def load(cluster, what, via=()):
    return {host["name"]: host[what] for host in cluster.get("/v1/hosts", via)["hosts"]}


def ok_to_stop(cluster, host):
    return cluster.get(f"/v1/hosts/{host}/ok-to-stop")["ok"]


def test_a_drain_hands_over_twenty_primaries_evenly_and_copies_nothing(cluster):
    names = [f"vm{number}" for number in range(20)]
    for number, name in enumerate(names):
        cluster.create_vm(name, hosts=["h1", f"h{2 + number % 3}", f"h{2 + (number + 1) % 3}"])
    copies = len(cluster.events(kind="copy_started"))
    with ExitStack() as stack:
        tellers = [stack.enter_context(OneTryTeller(cluster, name, "h2", "teller")) for name in names]
        start_ns = time.time_ns()
        assert cluster.keel("host", "drain", "h1")["finished"]
        took_s = (time.time_ns() - start_ns) / 1e9
        for teller in tellers:
            teller.wait_for_progress()

    resumed = [event["time_ns"] for event in cluster.events(kind="resumed") if event["time_ns"] > start_ns]
    print(f"the command took {took_s:.3f} s, and the last resume {(max(resumed) - start_ns) / 1e9:.3f} s")
    assert len(resumed) == 20 and not cluster.events(kind="claimed", detail="failover")
    assert len(cluster.events(kind="copy_started")) == copies
    primaries = load(cluster, "primaries")
    assert primaries.pop("h1") == 0 and max(primaries.values()) <= 8
    assert tally(cluster, *tellers).exactly_once()


@pytest.mark.parametrize("drain_first", [True, False], ids=["drain", "sigterm alone"])
def test_a_rolling_restart_fails_no_request(cluster, drain_first):
    names = [f"vm{number}" for number in range(8)]
    for name in names:
        cluster.create_vm(name)
    tellers = []
    for host, gateway in zip(cluster.hosts, cluster.hosts[1:] + cluster.hosts[:1]):
        with ExitStack() as stack:
            tellers += [stack.enter_context(OneTryTeller(cluster, name, gateway, host)) for name in names]
            if drain_first:
                cluster.keel("host", "drain", host)
            wait_for(lambda: ok_to_stop(cluster, host), f"leave to stop {host}")
            pid = cluster.server(host)["pid"]
            os.kill(pid, signal.SIGTERM)
            wait_for(lambda: processes.state_of(pid) is None, f"{host} to exit")
            cluster.dev("restart", host)
            cluster.keel("host", "uncordon", host)
            for name in names:
                cluster.wait_until_protected(name)
    print(f"the longest wait was {max(teller.longest_wait_s() for teller in tellers):.3f} s")
    assert not cluster.events(kind="claimed", detail="failover")
    assert tally(cluster, *tellers).exactly_once()


@pytest.mark.no_stand_ins
def test_ok_to_stop_refuses_when_a_vm_would_lose_its_majority(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    assert cluster.keel("host", "ok-to-stop", "h1", "h4")["ok"]
    with pytest.raises(CommandFailed):
        cluster.keel("host", "ok-to-stop", "h1", "h2")
    cluster.dev("kill", "h3")
    assert [ok_to_stop(cluster, host) for host in cluster.hosts] == [False, False, True, True]
    cluster.dev("heal")


def test_a_cordon_lasts_through_a_restart_and_holds_for_the_next_create(cluster):
    cluster.keel("host", "cordon", "h1")
    cluster.dev("restart", "h1")
    assert "h1" not in cluster.create_vm("first")["goal"]["hosts"]
    cluster.keel("host", "cordon", "h2")
    with pytest.raises(CommandFailed, match="3 racks"):
        cluster.keel("vm", "create", "second", program=BUILD / "guests/settle")
    cluster.keel("host", "uncordon", "h1")
    assert "h2" not in cluster.create_vm("second")["goal"]["hosts"]


def test_a_drain_for_removal_survives_the_controller(start_cluster):
    cluster = start_cluster(hosts=6, racks=3)
    names = [f"vm{number}" for number in range(12)]
    for name in names:
        cluster.create_vm(name)
    controller = cluster.get("/v1/status")["controller"]
    racks = {host: cluster.servers[host]["rack"] for host in cluster.hosts}
    leaving = next(host for host in cluster.hosts if racks[host] != racks[controller])
    with pytest.raises(CommandFailed, match="drain"):
        cluster.keel("host", "remove", leaving)

    with Teller(cluster, names[0]) as teller:
        cluster.keel("host", "drain", leaving, replicas=True, no_wait=True)
        wait_for(lambda: any("copying" in event["detail"] for event in cluster.events(kind="goal_changed")),
                 "a copy")
        cluster.dev("kill", controller)
        assert cluster.keel("host", "drain", leaving, replicas=True)["finished"]
        cluster.dev("heal")
    wait_for(lambda: not cluster.get(f"/v1/hosts/{leaving}/report")["replicas"], "its replicas to be deleted")
    cluster.keel("host", "remove", leaving)
    assert leaving not in load(cluster, "replicas", via=[controller])
    for name in names:
        assert len({replica["rack"] for replica in cluster.wait_until_protected(name)["replicas"]}) == 3
    assert tally(cluster, teller).exactly_once()


def test_a_removed_host_that_still_runs_sends_callers_elsewhere(start_cluster):
    cluster = start_cluster(hosts=5)
    cluster.create_vm("teller", hosts=["h3", "h4", "h5"])
    for host in cluster.hosts:
        assert len(load(cluster, "replicas", via=[host])) == 5
    cluster.keel("host", "remove", "h1")
    cluster.keel("host", "remove", "h2")
    for host in ("h3", "h4", "h5"):
        assert len(load(cluster, "replicas", via=[host])) == 3
    for host, target in (("h1", "/v1/vms/teller"), ("h2", "/v1/status")):
        with closing(cluster.api([host], patience=10)) as api:
            response = api.once("GET", target)
        assert response.status == 503 and b"removed" in response.body, response.body
    assert cluster.vm("teller")["protected"]


@pytest.mark.network_faults
@pytest.mark.parametrize("unaware", [["h2"], ["h1", "h2", "h3"]], ids=["a-backup", "all"])
def test_a_removed_host_sends_callers_elsewhere_though_others_still_answer_it(cluster, unaware):
    """Hosts that are cut from the lease store cannot learn of the removal."""
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    for host in cluster.hosts:
        wait_for(lambda: len(load(cluster, "replicas", via=[host])) == 4, "it to know every host")
    cluster.dev("partition", *unaware, from_=["lease-store"])
    subprocess.run([*History(cluster).etcdctl, "del", "/keel/hosts/h4"], check=True)
    for host in {"h1", "h2", "h3"} - set(unaware):
        wait_for(lambda: "h4" not in load(cluster, "replicas", via=[host]), "it to drop h4")
    with closing(cluster.api(["h4"], patience=10)) as api:
        response = api.once("GET", "/v1/vms/teller")
    assert response.status == 503 and b"removed" in response.body, response.body


@pytest.mark.network_faults
def test_no_host_lists_a_removed_one_though_the_lease_store_is_slow(start_cluster):
    cluster = start_cluster(hosts=5)
    for host in cluster.hosts:
        assert len(load(cluster, "replicas", via=[host])) == 5
    cluster.dev("slow-net", "lease-store", delay_ms=8)
    for removed in ("h4", "h5"):
        assert cluster.call("DELETE", f"/v1/hosts/{removed}", via=["h3"]).status == 200
        assert removed not in load(cluster, "replicas", via=["h1"])


def test_a_controller_that_is_removed_gives_way(cluster):
    controller = wait_for(lambda: cluster.get("/v1/status")["controller"], "a controller")
    cluster.keel("host", "remove", controller)
    cluster.hosts.remove(controller)
    assert controller not in cluster.create_vm("teller")["goal"]["hosts"]
    assert cluster.get("/v1/status")["controller"] != controller


def test_a_waiting_drain_does_not_undo_an_uncordon(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)  # So the replica has nowhere to go.
    cluster.create_vm("vm")
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(cluster.keel, "host", "drain", "h3", replicas=True, timeout=20)
        wait_for(lambda: load(cluster, "mode")["h3"] == "removing", "the drain to begin")
        time.sleep(1)  # For its first call to be answered.
        cluster.keel("host", "uncordon", "h3")
        with pytest.raises(CommandFailed, match="has ended this drain") as ended:
            drain.result()
    assert (ended.value.code, load(cluster, "mode")["h3"]) == (3, "active")
