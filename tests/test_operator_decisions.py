"""What only an operator may decide: that a host is lost, and that replicas without a record may go."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUILD, CommandFailed, Teller, tally, wait_for
from harness.cluster import run
from harness.etcd_chaos.history import History

ON = ["h1", "h2", "h3"]


def text(cluster, *arguments):
    """The exit code, and what a person would read."""
    try:
        return 0, run(BUILD / "bin/keel", "--profile", cluster.profile, *arguments)
    except CommandFailed as failed:
        return failed.code, str(failed)


def counted_unexplained(cluster):
    return sum(cluster.metric(host, "keel_vms_unexplained") for host in cluster.hosts)


def replica_ids(cluster, hosts=ON):
    reports = [cluster.get(f"/v1/hosts/{host}/report") for host in hosts]
    return [replica["vm_id"] for report in reports for replica in report["replicas"]]


def delete_record(cluster, vm):
    subprocess.run([*History(cluster).etcdctl, "del", f"/keel/vms/{vm}"], check=True)


@pytest.mark.no_stand_ins
def test_after_a_power_cut_vms_wait_for_a_missing_host_until_it_is_declared_lost(start_cluster):
    cluster = start_cluster(hosts=5, racks=5, repair_after=600)
    cluster.create_vm("teller", hosts=ON)
    cluster.create_vm("doomed", hosts=["h1", "h5", "h3"])
    assert cluster.send("teller", "settle first paid") == "settled 1"
    cluster.dev("kill", "h1", "h2", "h3", "h5")
    cluster.dev("restart", "h2", "h3")
    vm = cluster.wait_for_vm("teller", lambda vm: vm["awaited"] == ["h1"], via=["h4"])
    assert vm["state"] == "paused"
    assert [one["host"] for one in vm["replicas"] if one["suspect"]] == ["h2", "h3"]
    for command in (["status"], ["vm", "list"], ["vm", "show", "teller"], ["vm", "recover", "teller"],
                    ["host", "remove", "h1"]):
        assert "keel host lost h1" in text(cluster, *command)[1], command
    assert "h2 (suspect)" in text(cluster, "vm", "list")[1]
    assert cluster.keel("replica", "show", "teller", host="h2")["replicas"][0]["suspect"]
    assert cluster.metric("h2", "keel_replicas_suspect") == 1
    wait_for(lambda: cluster.metric("h2", "keel_replicas_awaiting_hosts") == 1, "the metric")

    code, said = text(cluster, "host", "lost", "h1", "h5")
    assert code == 3
    assert re.search(r"go on from.*: teller\n.*vm recover.*: doomed\n", said) and "old copy" in said
    code, said = text(cluster, "host", "lost", "h1", "h2", "--accept-loss")
    assert code == 3 and "h2 is not lost: it answers" in said
    assert text(cluster, "host", "lost", "h9", "--accept-loss")[0] == 3
    assert cluster.keel("status")["hosts"]["lost"] == []
    assert cluster.vm("teller", via=["h4"])["state"] == "paused"

    done = cluster.keel("host", "lost", "h1", "h5", accept_loss=True, timeout=60)
    assert (done["declared"], done["waiting"], done["no_quorum"]) == (["h1", "h5"], ["teller"], ["doomed"])
    assert cluster.vm("teller", via=["h4"])["state"] == "running"
    assert cluster.send("teller", "count", via=["h4"]) == "settled 1 refused 0"
    assert re.search(r"^h1 +r1 +lost ", text(cluster, "host", "list")[1], re.M)
    assert cluster.keel("host", "lost", "h5", "h1", accept_loss=True)["declared"] == ["h1", "h5"]
    vm = cluster.wait_until_protected("teller", via=["h4"])
    assert {one["host"] for one in vm["replicas"]} == {"h2", "h3", "h4"}


@pytest.mark.no_stand_ins
def test_an_accepted_plan_does_not_outlast_the_hosts_return(start_cluster):
    cluster = start_cluster(repair_after=600)
    cluster.create_vm("teller", hosts=ON)
    cluster.dev("kill", "h3")
    plan = cluster.get("/v1/hosts/h3/lost", via=["h1"], patience=30)
    cluster.wait_for_vm("teller", lambda vm: [one["host"] for one in vm["replicas"] if one["out"]] == ["h3"])
    assert "h3 (out)" in text(cluster, "vm", "list")[1]
    assert cluster.metric("h1", "keel_replicas_out") == 1
    cluster.dev("restart", "h3")
    cluster.wait_until_protected("teller")
    cluster.dev("kill", "h3")
    late = cluster.call("POST", f"/v1/hosts/h3/lost?as_of={plan['as_of']}", via=["h1"], patience=30)
    assert late.status == 409 and b"look again" in late.body
    assert cluster.keel("status")["hosts"]["lost"] == []

    with Teller(cluster, "teller", via=["h1"]) as teller:
        cluster.keel("host", "lost", "h3", accept_loss=True)
        assert "h4" in cluster.wait_until_protected("teller", via=["h1"])["goal"]["hosts"]
        cluster.dev("restart", "h3")
        wait_for(lambda: cluster.keel("status")["hosts"]["up"] == 4, "h3 to return")
    assert not any(host["lost"] for host in cluster.keel("host", "list")["hosts"])
    cluster.create_vm("again", hosts=["h3", "h2", "h1"])
    assert tally(cluster, teller).exactly_once()


@pytest.mark.network_faults
def test_a_host_that_only_the_asked_host_cannot_reach_is_not_lost(cluster):
    cluster.create_vm("teller", hosts=ON)
    cluster.dev("partition", "h4", from_=["h1", "h3"])
    for host, why in (("h1", b"h2 still hears it"), ("h3", b"h1 may still hear h3")):
        answer = cluster.call("GET", f"/v1/hosts/{host}/lost", via=["h4"], patience=30)
        assert answer.status == 409 and why in answer.body


def test_replicas_whose_record_is_missing_are_reported_and_kept_until_discarded(cluster):
    old = cluster.create_vm("teller", hosts=ON)["id"]
    cluster.create_vm("bystander", hosts=["h2", "h3", "h4"])
    cluster.send("teller", "settle first paid")
    delete_record(cluster, "teller")

    code, said = text(cluster, "status")
    assert code != 0 and "lease-store rebuild" in said and "replica discard" in said
    assert re.search(rf"teller +{old} +h1, h2, h3 +\d+ +h1\n", said)
    assert "has replicas on h1, h2, h3" in text(cluster, "vm", "show", "teller")[1]
    assert len(cluster.keel("replica", "show", "teller")["replicas"]) == 3
    wait_for(lambda: counted_unexplained(cluster) == 1, "the metric")
    program = (BUILD / "guests/settle").read_bytes()
    for target, body in (("?memory_mib=16", program), ("?memory_mib=16&hosts=h4,h1,h2", program),
                         ("/import?memory_mib=16&generation=1", b"")):
        answer = cluster.call("PUT", f"/v1/vms/teller{target}", body, patience=30)
        assert answer.status == 409 and old.encode() in answer.body, target
    assert "no record explains" in text(cluster, "host", "remove", "h1")[1]

    code, said = text(cluster, "replica", "discard", "teller", "--id", old)
    assert code == 3 and "STILL RUNNING on h1" in said
    for vm, vm_id, refusal in (("teller", "0" * 16, 3), ("teller", old[:-1], 2), ("bystander", old, 3),
                               ("bystander", cluster.vm("bystander")["id"], 3)):
        assert text(cluster, "replica", "discard", vm, "--id", vm_id, "--accept-loss")[0] == refusal
    assert replica_ids(cluster).count(old) == 3

    for _ in range(2):
        assert cluster.keel("replica", "discard", "teller", id=old, accept_loss=True)["discarded"]
    assert old not in replica_ids(cluster)
    assert cluster.keel("status")["unexplained"] == []
    cluster.create_vm("teller", hosts=ON)
    assert cluster.send("teller", "count") == "settled 0 refused 0"


def test_a_rebuild_brings_back_a_vm_whose_record_alone_is_missing(cluster):
    old = cluster.create_vm("teller", hosts=ON)["id"]
    assert cluster.send("teller", "settle first paid") == "settled 1"
    delete_record(cluster, "teller")
    cluster.keel("lease-store", "rebuild")
    assert cluster.wait_until_protected("teller")["id"] == old
    assert cluster.send("teller", "count") == "settled 1 refused 0"
    assert cluster.keel("status")["unexplained"] == []


def test_replicas_that_return_under_a_reused_name_are_kept_until_discarded(start_cluster):
    cluster = start_cluster(hosts=6, racks=3)
    old = cluster.create_vm("teller", hosts=ON)["id"]
    cluster.keel("vm", "move", "teller")
    assert cluster.vm("teller", via=["h5"])["generation"] == 2  # So h5 remembers it.
    cluster.dev("kill", *ON)
    delete_record(cluster, "teller")
    new = cluster.keel("vm", "create", "teller", program=BUILD / "guests/settle", hosts="h4,h5,h6")["id"]
    cluster.dev("restart", *ON)

    def reported():
        return [(vm["id"], vm["hosts"]) for vm in cluster.get("/v1/status", via=["h4"])["unexplained"]]
    wait_for(lambda: reported() == [(old, ON)], "the report")
    wait_for(lambda: counted_unexplained(cluster) == 1, "the controller")
    assert replica_ids(cluster) == [old] * 3
    with Teller(cluster, "teller", via=["h4"]) as teller:
        cluster.keel("replica", "discard", "teller", id=old, accept_loss=True)
        teller.wait_for_progress()
    assert old not in replica_ids(cluster)
    assert cluster.wait_until_protected("teller")["id"] == new
    assert tally(cluster, teller).exactly_once()


def test_status_leads_with_an_emptied_lease_store_and_nothing_can_be_given_up(cluster):
    old = cluster.create_vm("teller", hosts=ON)["id"]
    cluster.dev("kill", *cluster.hosts)
    cluster.dev("delete-records")
    cluster.dev("restart", *ON)
    wait_for(lambda: [vm["hosts"] for vm in cluster.get("/v1/status")["unexplained"]] == [ON], "the report")
    code, said = text(cluster, "status")
    assert code == 4 and re.match(r"exit 4: lease store +NOT USABLE.*keel lease-store rebuild", said)
    assert old in said
    assert cluster.metric("h1", "keel_lease_store_needs_rebuild") == 1
    assert cluster.metric("h1", "keel_lease_store_ok") == 0
    for command in (["replica", "discard", "teller", "--id", old, "--accept-loss"],
                    ["host", "lost", "h4", "--accept-loss"], ["host", "remove", "h1"]):
        code, said = text(cluster, *command)
        assert code != 0 and "lease-store rebuild" in said, command
    assert replica_ids(cluster) == [old] * 3


def test_a_vm_that_is_being_created_is_never_called_unexplained(cluster):
    program = (BUILD / "guests/settle").read_bytes()
    with ThreadPoolExecutor(4) as pool:
        creates = [pool.submit(cluster.call, "PUT", f"/v1/vms/vm{n}?memory_mib=8", program, patience=60)
                   for n in range(24)]
        while not all(create.done() for create in creates):
            assert cluster.get("/v1/status")["unexplained"] == []
    assert {create.result().status for create in creates} == {201}
