"""Planned moves, and what is left when a server dies in the middle of one."""

import os
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import CommandFailed, Teller, processes, tally, wait_for

MEMBERS = ["h1", "h2", "h3"]
# The events that a move to another host passes, in order.
STEPS = ["copy_started", "preparing", "handing_over", "claimed", "members_changing"]


def members(vm):
    return {replica["host"] for replica in vm["replicas"] if replica["member"]}


def wait_until_at_rest(cluster, name):
    def at_rest(vm):
        goal_met = vm["goal"] and not vm["goal"]["primary"] and set(vm["goal"]["hosts"]) == members(vm)
        return goal_met and vm["protected"] and vm["state"] == "running"
    return cluster.wait_for_vm(name, at_rest)


def guests_running(cluster):
    daemons = [server["pid"] for server in cluster.dev("status")["servers"] if server["kind"] == "host"]
    return sum(processes.state_of(guest) not in (None, "T")
               for daemon in daemons if daemon for guest in processes.children_of(daemon))


def test_a_move_to_a_backup_copies_nothing(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    copies = len(cluster.events(kind="copy_started"))
    with Teller(cluster, "teller", per_s=500) as teller:
        for destination in ["h2", "h3", "h1"] * 3:
            assert cluster.keel("vm", "move", "teller", to=destination)["primary"] == destination
            teller.wait_for_progress()
        assert cluster.keel("vm", "move", "teller")["primary"] in ("h2", "h3")
    assert len(cluster.events(kind="copy_started")) == copies
    assert not cluster.events(kind="claimed", detail="failover")
    assert tally(cluster, teller).exactly_once()


def test_a_move_to_another_host_takes_memory_and_disk_and_leaves_nothing(cluster):
    cluster.create_vm("probe", "probe", memory_mib=64, disk_mib=4, hosts=MEMBERS)
    for request in ["scribble 0 10000 1 4096 1", "write 7 0 8", "scribble 0 8 1 4096 2"]:
        cluster.send("probe", request)
    before = cluster.send("probe", "digest 0 10000")

    source = wait_until_at_rest(cluster, "probe")["primary"]
    assert cluster.keel("vm", "move", "probe", to="h4")["primary"] == "h4"
    assert members(wait_until_at_rest(cluster, "probe")) == {*MEMBERS, "h4"} - {source}
    assert cluster.send("probe", "digest 0 10000") == before
    cluster.send("probe", "read 7 100 8")
    on_disk = cluster.send("probe", "digest 100 8")
    cluster.send("probe", "scribble 0 8 1 4096 1")
    assert on_disk == cluster.send("probe", "digest 0 8")
    wait_for(lambda: not cluster.get(f"/v1/hosts/{source}/report")["replicas"], "the old replica to go")


@pytest.mark.network_faults
def test_a_move_can_be_cancelled_but_not_redirected(cluster):
    first = cluster.create_vm("probe", "probe", memory_mib=64, hosts=MEMBERS)
    cluster.send("probe", "scribble 0 10000 1 4096 1")
    cluster.dev("slow-net", "h4", mbit_s=20)
    cluster.keel("vm", "move", "probe", to="h4", no_wait=True)
    cluster.wait_for_vm("probe", lambda vm: any(replica["state"] == "copying" for replica in vm["replicas"]))
    with pytest.raises(CommandFailed, match="cancel that first"):
        cluster.keel("vm", "move", "probe", to="h2")

    cluster.keel("vm", "move", "probe", cancel=True)
    cluster.dev("heal")
    vm = wait_until_at_rest(cluster, "probe")
    assert (vm["primary"], vm["generation"], members(vm)) == ("h1", first["generation"], set(MEMBERS))
    wait_for(lambda: not cluster.get("/v1/hosts/h4/report")["replicas"], "h4 to delete its partial replica")


@pytest.mark.network_faults
def test_a_drain_does_not_wait_for_a_moves_copy_and_the_move_goes_on(cluster):
    cluster.create_vm("probe", "probe", memory_mib=64, hosts=MEMBERS)
    cluster.send("probe", "scribble 0 10000 1 4096 1")
    before = cluster.send("probe", "digest 0 10000")
    cluster.dev("slow-net", "h4", mbit_s=5)
    cluster.keel("vm", "move", "probe", to="h4", no_wait=True)
    cluster.wait_for_vm("probe", lambda vm: any(replica["state"] == "copying" for replica in vm["replicas"]))

    assert cluster.keel("host", "drain", "h1")["finished"]
    vm = cluster.vm("probe")
    assert vm["primary"] in ("h2", "h3") and vm["goal"]["primary"] == "h4"
    cluster.dev("heal")
    vm = wait_until_at_rest(cluster, "probe")
    assert (vm["primary"], members(vm)) == ("h4", {"h2", "h3", "h4"})
    assert cluster.send("probe", "digest 0 10000") == before


def test_a_move_to_an_unfit_host_is_refused_with_the_reason(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    cluster.keel("host", "cordon", "h2")
    cluster.dev("kill", "h4")
    for destination, reason in [("h2", "cordoned"), ("h4", "does not answer"), ("h9", "no host named")]:
        with pytest.raises(CommandFailed, match=reason):
            cluster.keel("vm", "move", "teller", to=destination)
    assert cluster.vm("teller")["primary"] == "h1"
    cluster.dev("heal")


def move_and_freeze_at(cluster, name, destination, step, victim):
    """Starts the move, and stops the victim the moment that any host logs the step. Gives that moment."""
    group = os.getpgid(cluster.server(victim)["pid"])
    with ExitStack() as stack:
        logs = [stack.enter_context(Path(cluster.servers[host]["events"]).open()) for host in cluster.hosts]
        for log in logs:
            log.seek(0, os.SEEK_END)
        assert cluster.call("POST", f"/v1/vms/{name}/move?to={destination}").status == 200
        deadline = time.monotonic() + 30
        texts = [""] * len(logs)  # A read can end in the middle of a line.
        while f'"kind":"{step}","vm":"{name}"' not in "".join(
                texts := [text + log.read() for text, log in zip(texts, logs)]):
            assert time.monotonic() < deadline, f"the move never reached {step}"
            time.sleep(0.001)
    os.killpg(group, signal.SIGSTOP)
    return time.time_ns()


@pytest.mark.timed
@pytest.mark.network_faults
@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("role", ["source", "destination", "controller", "lease leader"])
def test_a_fault_at_each_step_of_a_move_leaves_one_copy_running(start_cluster, role, fault):
    cluster = start_cluster(hosts=5, lease_members=3)
    # Each step then lasts for over 10 ms, so that the fault lands inside it.
    cluster.dev("slow-net", *cluster.hosts, delay_ms=4)
    tellers = []
    for step in STEPS:
        name = step.replace("_", "-")
        controller = wait_for(lambda: cluster.get("/v1/status")["controller"], "a controller")
        source, second, third, destination = (host for host in cluster.hosts if host != controller)
        hosts = {"source": source, "destination": destination, "controller": controller}
        victim = hosts.get(role) or cluster.lease_leader()
        cluster.create_vm(name, hosts=[source, second, third], safe_to_end="between-requests")
        with Teller(cluster, name, via=[second, third], per_s=500) as teller:
            fault_ns = move_and_freeze_at(cluster, name, destination, step, victim)
            injected = cluster.dev(fault, victim)["fault"]
            # The move may stall only at a later step, so watch until it is over or given up.
            cluster.wait_for_vm(name, lambda vm: vm["goal"] and not vm["goal"]["primary"], via=[second])
            teller.wait_for_progress()
            assert guests_running(cluster) == 1, step

            cluster.dev("heal", injected)
            wait_until_at_rest(cluster, name)
            wait_for(lambda: guests_running(cluster) == 1, "the woken host to drop its guest", timeout=3)
            teller.wait_for_progress()
        print(f"{fault} {role} at {step}: {teller.longest_wait_s(fault_ns):.2f} s")
        assert teller.longest_wait_s(fault_ns) < 3, step
        assert cluster.send(name, "count") == f"settled {teller.sent} refused 0"
        tellers.append(teller)
        cluster.keel("vm", "delete", name)
    assert tally(cluster, *tellers).exactly_once()
