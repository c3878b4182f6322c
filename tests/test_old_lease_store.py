"""A lease store that has gone back, or been emptied, runs nothing stale, deletes nothing, and is rebuilt."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

from harness import BUILD, CommandFailed, wait_for
from harness.load import MEMBERS, VMS, Load
from test_calls import once

pytestmark = pytest.mark.network_faults
# Several times what a takeover needs, if one were going to happen.
WATCH_S = 5


def replace_host(cluster, load, host):
    cluster.dev("kill", host)
    for name in VMS:
        cluster.wait_for_vm(name, lambda vm: vm["protected"] and host not in str(vm["replicas"]), ["h3"], 60)
    load.wait_for_progress(20)


def members(load):
    return [{replica["host"] for replica in vm["replicas"]} for vm in load.wait_until_protected()]


def removed(cluster, since_ns):
    events = cluster.events(kind="replica_removed")
    return [(event["host"], event["vm"]) for event in events if event["time_ns"] > since_ns]


def wait_until_status_says_why(cluster, via):
    def says_why():
        store = cluster.get("/v1/status", via=[via], patience=10)["lease_store"]
        return not store["ok"] and "rebuild" in store["error"]
    wait_for(says_why, "status to ask for a rebuild")


def rebuild(cluster):
    def rebuilt():
        with suppress(CommandFailed):
            return cluster.keel("lease-store", "rebuild", start_found=True)
    wait_for(rebuilt, "a rebuild")


def assert_a_failover_works(cluster, load):
    load.wait_for_progress()
    cluster.dev("kill", load.wait_until_protected()[0]["primary"])
    load.wait_for_progress()
    cluster.dev("heal")


@pytest.mark.parametrize("late, by_etcd", [(["h3"], False), (["h3", "h4", "h5"], False), (["h3"], True)])
@pytest.mark.no_stand_ins
def test_a_store_from_before_two_replacements_waits_for_a_rebuild(start_cluster, late, by_etcd):
    cluster = start_cluster(hosts=5, lease_members=3, repair_after=1)
    with Load.start(cluster) as load:
        snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
        replace_host(cluster, load, "h2")
        replace_host(cluster, load, "h1")

        stopped_ns = cluster.dev("kill", *cluster.hosts)["time_ns"]
        cluster.dev("kill", "lease-store", restore=snapshot, by_etcd=by_etcd)
        cluster.dev("restart", "lease-store", *(host for host in cluster.hosts if host not in late))
        load.assert_unanswered(stopped_ns, WATCH_S)
        cluster.dev("restart", *late)
        load.assert_unanswered(stopped_ns, WATCH_S)
        assert not removed(cluster, stopped_ns)
        wait_until_status_says_why(cluster, "h3")
        rebuild(cluster)


def empty(cluster, how):
    if how == "delete":
        cluster.dev("delete-records")
    else:
        cluster.dev("kill", "lease-store", wipe=True)
        cluster.dev("restart", "lease-store")


@pytest.mark.parametrize("how, hosts_are", [("delete", "rebooted after"), ("wipe", "off"), ("delete", "off")])
@pytest.mark.no_stand_ins
def test_an_emptied_store_keeps_and_reports_the_replicas(cluster, how, hosts_are):
    with Load.start(cluster) as load:
        ids = [vm["id"] for vm in load.wait_until_protected()]
        if hosts_are == "off":
            cluster.dev("kill", *cluster.hosts)
        emptied_ns = time.time_ns()
        empty(cluster, how)
        cluster.dev("reboot", *cluster.hosts)
        time.sleep(WATCH_S)

        with suppress(CommandFailed):
            cluster.keel("vm", "create", "counter", program=BUILD / "guests/counter", hosts=",".join(MEMBERS))
        time.sleep(1)
        assert not removed(cluster, emptied_ns)
        wait_until_status_says_why(cluster, "h1")
        rebuild(cluster)
        assert [vm["id"] for vm in load.wait_until_protected()] == ids


@pytest.mark.parametrize("how", ["files", "etcd", "delete", "wipe"])
@pytest.mark.no_stand_ins
def test_hosts_that_run_through_the_loss_of_the_store_go_on_and_rebuild_it(cluster, how):
    with Load.start(cluster) as load:
        snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
        for name in VMS:
            for host in ("h2", "h4"):
                cluster.keel("vm", "move", name, to=host)
        before = members(load)

        if how in ("delete", "wipe"):
            empty(cluster, how)
        else:
            cluster.dev("kill", "lease-store", restore=snapshot, by_etcd=how == "etcd")
            cluster.dev("restart", "lease-store")
        wait_until_status_says_why(cluster, "h4")
        load.wait_for_progress(50)
        rebuild(cluster)
        load.wait_for_progress()
        assert members(load) == before
        assert_a_failover_works(cluster, load)


@pytest.mark.no_stand_ins
def test_a_mark_in_an_old_store_lets_no_stale_pair_take_over(cluster):
    """The store says that h3 is out, from a time when h1 and h2 did hold every commit."""
    with Load.start(cluster) as load:
        away = cluster.dev("kill", "h3")["fault"]
        time.sleep(3)
        snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
        cluster.dev("heal", away)
        load.wait_until_protected()
        for name in VMS:
            cluster.keel("vm", "move", name, to="h3")
        cluster.dev("partition", "h2", from_="h3")
        load.wait_for_progress(50)

        cluster.dev("kill", *cluster.hosts)
        cluster.dev("kill", "lease-store", restore=snapshot)
        cluster.dev("heal")
        wait_until_status_says_why(cluster, "h1")
        rebuild(cluster)


def test_an_emptied_lease_store_keeps_the_level_that_its_hosts_knew(cluster):
    level = cluster.keel("status")["versions"]["level"]
    cluster.dev("heal", cluster.dev("kill", "lease-store", wipe=True)["fault"])
    wait_for(lambda: cluster.get("/v1/status")["lease_store"]["needs_rebuild"], "the hosts to notice")
    wait_for(lambda: cluster.get("/v1/status")["versions"]["level"] == level, "the level")


@pytest.mark.network_faults
def test_a_rebuild_that_one_host_cannot_join_pauses_nothing(start_cluster):
    cluster = start_cluster()
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    wait_for(lambda: "h4" in cluster.get("/v1/hosts/h1/peers")["peers"], "h1 to hear of h4")
    cluster.dev("partition", "h4", from_=["lease-store"])
    cluster.dev("heal", cluster.dev("kill", "lease-store", wipe=True)["fault"])
    time.sleep(5)

    def rebuild(query=""):
        return cluster.call("POST", f"/v1/lease-store/rebuild{query}", via=["h1"], patience=30, timeout=0)

    with pytest.raises(TimeoutError, match="no answer from h4"):
        rebuild()
    assert cluster.send("teller", "settle a paid", via=["h1"], timeout=5) == "settled 1"
    assert rebuild("?lost=h4").status == 200
    assert cluster.send("teller", "settle b paid", via=["h1"]) == "settled 2"


def test_a_paid_request_gets_no_404_when_the_store_goes_back_to_its_namesakes_tombstone(start_cluster):
    cluster = start_cluster(hosts=6, racks=3)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    cluster.keel("vm", "delete", "teller")
    time.sleep(3)  # For its replicas to go.
    snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
    named = {"Keel-Vm-Id": cluster.create_vm("teller", hosts=["h4", "h5", "h6"])["id"]}
    request = "PUT", "/v1/vms/teller/inbox/branch/1", b"settle invoice paid", named
    paid = once(cluster, "h4", *request)
    assert paid == (200, b"settled 1")
    time.sleep(2)  # For its hosts to write to the store again.

    def repeat(host):
        answers = set()
        while time.monotonic() < until:
            answers.add(once(cluster, host, *request))
            time.sleep(0.05)
        return answers

    down = cluster.dev("kill", "lease-store", restore=snapshot)["fault"]
    until = time.monotonic() + 10
    with ThreadPoolExecutor(len(cluster.hosts)) as pool:
        answers = pool.map(repeat, cluster.hosts)
        cluster.dev("heal", down)
    assert {answer for answer in set().union(*answers) if answer[0] not in (503, 504)} == {paid}


@pytest.mark.parametrize("made", ["before", "after"])
def test_a_reused_name_needs_the_id_after_the_store_is_emptied_and_its_hosts_restart(cluster, made):
    request = "PUT", "/v1/vms/teller/inbox/branch/1", b"settle invoice paid"
    for vm in ("teller", "other"):
        cluster.create_vm(vm, hosts=["h1", "h2", "h3"], safe_to_end="between-requests")
    assert once(cluster, "h1", *request)[0] == 200
    cluster.keel("vm", "delete", "teller")
    wait_for(lambda: all(len(cluster.get(f"/v1/hosts/{host}/report")["replicas"]) <= 1
                         for host in cluster.hosts), "its replicas to go")
    if made == "before":
        cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
        cluster.send("teller", "count")

    down = cluster.dev("kill", "lease-store", wipe=True)["fault"]
    cluster.dev("reboot", *cluster.hosts)
    cluster.dev("heal", down)

    def rebuilt():
        with suppress(CommandFailed):
            return cluster.keel("lease-store", "rebuild", start_found=True)
    wait_for(rebuilt, "the rebuild", timeout=90)
    if made == "after":
        cluster.wait_until_protected("other")
        cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    for vm in ("teller", "other"):
        cluster.wait_until_protected(vm)
    for host in cluster.hosts:
        with closing(cluster.api([host], patience=30)) as api:
            assert api.client.call("PUT", "/v1/vms/other/inbox/branch/1", "count", vm_id="").status == 200
            assert api.client.call(*request, vm_id="").status == 428


def test_trust_in_the_names_serves_later_vms_and_lapses_at_the_next_rebuild(cluster):
    def restore_and_rebuild():
        snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
        cluster.dev("heal", cluster.dev("kill", "lease-store", restore=snapshot, by_etcd=True)["fault"])
        rebuild(cluster)

    def answer_without_id(vm):
        with closing(cluster.api(patience=30)) as api:
            return api.client.call("PUT", f"/v1/vms/{vm}/inbox/branch/1", "count", vm_id="").status

    restore_and_rebuild()
    cluster.create_vm("doubted")
    cluster.keel("lease-store", "trust-names")
    cluster.create_vm("trusted")
    assert [answer_without_id(vm) for vm in ("doubted", "trusted")] == [428, 200]

    restore_and_rebuild()
    cluster.create_vm("later")
    cluster.wait_until_protected("trusted")
    assert [answer_without_id(vm) for vm in ("later", "trusted")] == [428, 200]


@pytest.mark.network_faults
def test_status_does_not_suggest_declaring_a_running_site_lost(start_cluster):
    cluster = start_cluster(hosts=3, sites=3)
    cluster.create_vm("teller")
    snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
    cluster.dev("kill", *cluster.hosts)
    cluster.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    cluster.dev("restart", "lease-store", *cluster.hosts)
    wait_until_status_says_why(cluster, "h1")

    def with_all_hosts_up():
        status = cluster.get("/v1/status", via=["h1"], patience=10)
        return status["hosts"]["up"] == len(status["hosts"]["troubled"]) == 3 and status

    sites = wait_for(with_all_hosts_up, "all hosts to be up, and to complain")["sites"]
    assert [site["hosts_up"] for site in sites["list"]] == [1, 1, 1]
    with pytest.raises(CommandFailed) as shown:  # Its exit code tells of the lease store.
        cluster.keel("status")
    assert "sites" in shown.value.output and "site lost" not in shown.value.output
