"""Hosts that are sick but not dead, with default settings. With a quorum, a VM must answer within 3 s."""

import ctypes
import json
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event, Thread

import pytest
from open_bugs import open_bug
from test_calls import failure, profile_of
from test_leases import PTRACE_SEIZE, WAIT_ALL
from test_named_outlets import London

from harness import BUILD, CommandFailed, Teller, keel, wait_for
from harness.processes import children_of

MEMBERS = ["h1", "h2", "h3"]
PROMISED_S = 3
PTRACE_INTERRUPT = 0x4207
PTRACE_SYSCALL = 24
SYS_PREAD = "17"

pytestmark = pytest.mark.network_faults


@pytest.fixture
def start(start_cluster):
    """start(hosts=5) gives a cluster whose `teller` has just paid, on h1, h2 and h3."""
    def started(**options):
        cluster = start_cluster(stand_ins=True, **options)
        cluster.create_vm("teller", hosts=MEMBERS, safe_to_end="between-requests")
        cluster.send("teller", "settle first paid")
        clusters.append(cluster)
        return cluster
    clusters = []
    yield started
    for cluster in clusters:
        cluster.dev("heal")


def pays(cluster, *via, timeout=PROMISED_S):
    request = f"settle {next(cluster.numbers)} paid"
    return cluster.send("teller", request, via=via, timeout=timeout).startswith("settled")


@pytest.mark.timed
def test_a_primary_that_reaches_neither_the_bank_nor_the_lease_store_lets_go(start):
    cluster = start()
    cluster.dev("partition", "h1", from_=["bank", "lease-store"])
    assert pays(cluster, "h2", "h3")


@pytest.mark.timed
def test_a_primary_that_cannot_reach_the_bank_lets_go(start):
    cluster = start()
    cluster.dev("partition", "h1", from_=["bank"])
    assert pays(cluster, "h2", "h3")


@pytest.mark.timed
def test_a_primary_behind_a_slow_link_lets_go(start):
    cluster = start()
    cluster.dev("slow-net", "h1", delay_ms=400)
    time.sleep(3)
    began = time.monotonic()
    for _ in range(3):
        assert pays(cluster, "h2", "h3")
    assert time.monotonic() < began + PROMISED_S


def test_a_payment_does_not_wait_for_the_timeout_of_an_answer_that_is_stuck(start):
    cluster = start(hosts=3)
    before = len(cluster.audit())
    cluster.bank("behave", reply_ms=[60_000, 60_000])
    with ThreadPoolExecutor() as pool:
        paid = pool.submit(pays, cluster, "h2", timeout=20)
        wait_for(lambda: cluster.audit()[before:], "the bank to decide")
        cluster.bank("behave")
        assert paid.result()
    # After the timeout, the same holder would have opened its stream under a second token.
    assert all(entry["attempt"] == 1 for entry in cluster.audit()[before:])


def test_a_dead_backup_is_replaced_though_the_other_is_distant(start):
    cluster = start(hosts=6, racks=3, repair_after=1)
    cluster.dev("slow-net", "h3", delay_ms=400)
    cluster.dev("kill", "h2")
    wait_for(lambda: any("h2" not in event["detail"] for event in cluster.events(kind="members_changed")),
             "members without h2", 40)


def test_a_dead_backup_is_replaced_though_the_controller_is_distant(start_cluster):
    cluster = start_cluster(hosts=6, repair_after=1)
    controller = wait_for(lambda: cluster.get("/v1/status")["controller"], "a controller")
    primary, *_, backup = [host for host in cluster.hosts if host != controller]
    cluster.create_vm("counter", guest="counter", hosts=[primary, controller, backup])
    cluster.dev("slow-net", controller, delay_ms=400)
    cluster.dev("kill", backup)
    wait_for(lambda: any(backup not in event["detail"] for event in cluster.events(kind="members_changed")),
             f"members without {backup}", 40)


@pytest.mark.timed
def test_a_runner_that_a_debugger_holds_does_not_keep_its_vm(start):
    cluster = start(hosts=3)
    runner, = children_of(cluster.server("h1")["pid"])
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, runner, 0, 0) == ptrace(PTRACE_INTERRUPT, runner, 0, 0) == 0
    try:
        assert pays(cluster)
    finally:
        os.kill(runner, signal.SIGKILL)
        while os.WIFSTOPPED(os.waitpid(runner, WAIT_ALL)[1]):
            pass


@contextmanager
def next_read_hung(thread):
    """Holds the thread as it enters its next pread. The daemon's other threads go on."""
    ptrace = ctypes.CDLL(None).ptrace
    seized, held, over = Event(), Event(), Event()

    def trace():  # The thread is let go when its tracer ends.
        assert ptrace(PTRACE_SEIZE, thread, 0, 0) == ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0
        seized.set()
        while not over.is_set() and not held.is_set():
            if os.waitpid(thread, WAIT_ALL | os.WNOHANG)[0] == 0:
                time.sleep(0.001)
            elif Path(f"/proc/{thread}/syscall").read_text().split()[0] == SYS_PREAD:
                held.set()
            else:
                ptrace(PTRACE_SYSCALL, thread, 0, 0)
        over.wait()
    tracer = Thread(target=trace)
    tracer.start()
    try:
        assert seized.wait(PROMISED_S)
        yield held
    finally:
        over.set()
        tracer.join()


@pytest.mark.timed
def test_a_primary_whose_reads_hang_lets_go(start_cluster):
    cluster = start_cluster(hosts=3)
    cluster.create_vm("reader", guest="probe", memory_mib=16, disk_mib=1, hosts=MEMBERS)
    cluster.send("reader", "scribble 0 512 1 4096 1")
    digest = cluster.send("reader", "digest 0 512")
    cluster.keel("vm", "move", "reader", to="h2")  # Where the guest's pages are only on the disk.
    cluster.wait_until_protected("reader")
    daemon = cluster.server("h2")["pid"]
    thread, = (int(name.parent.name) for pid in (daemon, *children_of(daemon))
               for name in Path(f"/proc/{pid}/task").glob("*/comm") if name.read_text() == "keel-pages\n")
    with next_read_hung(thread) as held:
        assert cluster.send("reader", "digest 0 512", via=["h1"], timeout=PROMISED_S) == digest
        assert held.is_set()


@pytest.mark.timed
def test_a_rack_that_is_lost_during_a_change_of_members_is_not_awaited(start):
    cluster = start(hosts=6, racks=3)
    groups = [os.getpgid(cluster.server(host)["pid"]) for host in ("h1", "h4")]
    with open(cluster.servers["h4"]["events"]) as events:
        assert cluster.call("POST", "/v1/vms/teller/move?to=h4", via=["h2"]).status == 200
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline and '"members_changing"' not in events.read():
            pass
    time.sleep(0.001)
    for group in groups:
        os.killpg(group, signal.SIGSTOP)
    cluster.dev("kill", "r1")
    assert pays(cluster, "h2", "h3")


def test_a_move_that_is_given_up_says_so(start):
    cluster = start(hosts=4)
    cluster.dev("slow-disk", "h4", mib_per_s=0)  # Which it takes seconds to notice.
    with pytest.raises(CommandFailed, match="given up because h4 was out of reach"):
        cluster.keel("vm", "move", "teller", to="h4")


def test_commands_leave_a_host_that_is_cut_from_the_primary(start):
    cluster = start(hosts=4)
    cluster.dev("partition", "h4", from_=["h1"])
    for _ in range(4):  # A command picks its host at random.
        for command in (["move", "--to", "h1"], ["stop"], ["start"], ["move", "--to", "h2"]):
            cluster.keel("vm", command[0], "teller", *command[1:], timeout=10)


def wait_until_it_misses_the_primary(cluster, host):
    wait_for(lambda: cluster.metric(host, "keel_replicas_waiting") == 1, f"{host} to miss the primary")


@pytest.mark.parametrize("asked, cut_from", [("h3", ["h1"]), ("h3", ["h1", "h2"]), ("h4", MEMBERS)])
@pytest.mark.no_stand_ins
def test_a_host_that_is_cut_from_a_primary_asks_it_through_others(start_cluster, asked, cut_from):
    cluster = start_cluster(hosts=5)
    cluster.create_vm("teller", hosts=MEMBERS)
    for host in cluster.hosts:
        wait_for(lambda: len(cluster.get("/v1/hosts", [host])["hosts"]) == 5, "it to know every host")
    cluster.dev("partition", asked, from_=cut_from)
    if asked in MEMBERS:
        wait_until_it_misses_the_primary(cluster, asked)

    def runs(vm):
        return (vm["state"], vm["primary"]) == ("running", "h1")
    cluster.wait_for_vm("teller", runs, via=[asked])
    wait_for(lambda: runs(cluster.get("/v1/vms", [asked])["vms"][0]), "the list to show it running")


def test_a_command_asks_the_primary_across_a_split_though_another_host_is_nearer(start):
    cluster = start(hosts=3)
    cluster.dev("partition", "h3", from_=["h1", "h2"])
    wait_until_it_misses_the_primary(cluster, "h3")
    cluster.dev("slow-net", "h1", "h2", delay_ms=25)  # So that the command asks h3 first.
    assert {cluster.keel("vm", "show", "teller")["state"] for _ in range(3)} == {"running"}


def test_lists_and_status_ask_the_primary_across_a_split(start):
    cluster = start(hosts=5)
    for host in ("h1", "h2"):
        cluster.dev("partition", host, from_=["h3", "h4", "h5"])
    cluster.wait_for_vm("teller", lambda vm: vm["state"] == "unknown" and "majority" in vm["reason"], ["h4"])
    cluster.send("teller", "count", via=["h1"])
    for _ in range(3):  # A command picks its host at random.
        assert [vm["state"] for vm in cluster.keel("vm", "list")["vms"]] == ["running"]
        status = cluster.keel("status")
        assert (status["vms"]["running"], status["vms"]["paused"]) == (1, 0)
        assert {problem["state"] for problem in status["problems"]} == {"running"}


def test_commands_leave_a_backup_that_is_cut_from_the_primary(start):
    cluster = start(hosts=3)
    cluster.dev("partition", "h3", from_=["h1"])
    wait_until_it_misses_the_primary(cluster, "h3")
    with ThreadPoolExecutor(12) as pool:  # A command picks its host at random.
        states = set(pool.map(lambda _: cluster.keel("vm", "show", "teller")["state"], range(12)))
    assert states == {"running"}


def test_a_vm_with_no_primary_is_not_deleted_through_a_host_that_lacks_its_record(start):
    cluster = start(hosts=5)
    for host in cluster.hosts:  # One that has just started may have yet to list the others.
        wait_for(lambda: len(cluster.get("/v1/hosts", [host])["hosts"]) == 5, "it to know every host")
    cluster.dev("partition", "h5", from_=["lease-store"])
    keel("--profile", profile_of(cluster, "h1"), "vm", "create", "job", program=BUILD / "guests/starter",
         hosts=",".join(MEMBERS))
    cluster.dev("kill", "h1", "h2")
    cluster.wait_for_vm("job", lambda vm: vm["state"] == "unknown" and "majority" in vm["reason"], ["h5"])
    assert "--accept-loss" in failure("--profile", profile_of(cluster, "h5"), "vm", "delete", "job").message


def test_a_vm_is_not_deleted_on_the_word_of_a_former_primary(start):
    cluster = start()
    cluster.send("teller", "count")
    cluster.dev("partition", "h1")
    cluster.send("teller", "count", via=["h2", "h3"])
    seen = cluster.vm("teller", via=["h1"])
    assert (seen["state"], seen["primary"]) == ("unknown", None)
    refusal = failure("--profile", profile_of(cluster, "h1"), "vm", "delete", "teller")
    assert "--accept-loss" in refusal.message


def test_a_former_primary_that_says_stopped_lets_no_owed_swap_be_deleted(start):
    cluster = start()
    cluster.create_vm("job", guest="starter", hosts=MEMBERS)
    cluster.keel("vm", "stop", "job")
    cluster.dev("partition", "h1")
    cluster.call("POST", "/v1/vms/job/start", via=["h2"]).check()
    cluster.send("job", "count", via=["h2", "h3"])
    cluster.dev("kill", "bank")
    for request in ("do swap=owed", "then exit=0"):
        cluster.send("job", request, via=["h2", "h3"])
    cluster.wait_for_vm("job", lambda vm: vm["state"] == "exited", via=["h2"])
    cluster.dev("slow-net", "h2", "h3", "h4", delay_ms=25)  # So that the command asks h1 first.
    failure("--profile", cluster.profile, "vm", "delete", "job")
    assert cluster.call("GET", "/v1/vms/job", via=["h2"]).status == 200


def test_a_host_whose_disk_hangs_is_given_no_new_vm(start):
    cluster = start()
    cluster.dev("slow-disk", "h4", mib_per_s=0)
    time.sleep(5)
    program = (BUILD / "guests/settle").read_bytes()
    cluster.call("PUT", "/v1/vms/new?memory_mib=16", program, via=["h1"], patience=5, timeout=5)
    cluster.wait_until_protected("new", timeout=5)


@pytest.mark.timed
def test_a_create_does_not_wait_for_a_disk_that_has_just_hung(start):
    cluster = start(hosts=4)
    for name, hosts in (("second", ["h2", "h1", "h3"]), ("third", ["h3", "h1", "h2"])):
        cluster.create_vm(name, hosts=hosts)
    time.sleep(1.5)
    cluster.dev("slow-disk", "h4", mib_per_s=0)  # It alone has no primary.
    program = (BUILD / "guests/settle").read_bytes()
    cluster.call("PUT", "/v1/vms/new?memory_mib=16", program, via=["h1"], patience=8, timeout=8)
    cluster.wait_until_protected("new", timeout=5)


def test_a_drain_hands_nothing_to_a_host_that_cannot_reach_the_bank(start):
    cluster = start(hosts=3)
    cluster.keel("host", "cordon", "h2")
    cluster.dev("partition", "h3", from_=["bank"])
    time.sleep(3)
    with suppress(CommandFailed):
        cluster.keel("host", "drain", "h1", timeout=2)
    assert not cluster.events(kind="resumed", host="h3")


@pytest.mark.timed
def test_a_rebuild_that_a_hung_disk_would_hold_up_pauses_nothing(start):
    cluster = start()
    cluster.create_vm("other", hosts=["h1", "h2", "h4"])
    cluster.dev("slow-disk", "h4", mib_per_s=0)
    cluster.send("other", "settle other paid")
    cluster.dev("heal", cluster.dev("kill", "lease-store", wipe=True)["fault"])
    time.sleep(4)
    with suppress(CommandFailed):
        cluster.keel("lease-store", "rebuild")
    assert pays(cluster, "h1", "h2")


@pytest.mark.timed
def test_after_a_power_cut_a_vm_does_not_wait_for_an_outlet_that_it_no_longer_has(start, tmp_path):
    cluster = start(hosts=3)
    london = London(cluster, tmp_path / "london")  # It never starts.
    for host in cluster.hosts:
        london.tell(host)
        cluster.wait_until_protected("teller")
    for outlets in (["default", "--outlet", "london"], ["default"]):
        cluster.keel("vm", "restart", "teller", "--outlet", *outlets, program=BUILD / "guests/settle")
    cluster.dev("kill", *cluster.hosts)
    cluster.dev("restart", *cluster.hosts)
    assert pays(cluster, timeout=5)


@pytest.mark.parametrize("banks_late", [False, True])
def test_a_cluster_that_is_put_back_heeds_an_outlet_that_its_vm_had_left(start, tmp_path, banks_late):
    cluster = start(hosts=3)
    london = London(cluster, tmp_path / "london")
    london.start()
    try:
        for host in cluster.hosts:
            london.tell(host)
            cluster.wait_until_protected("teller")

        def pay_at(outlet):
            cluster.keel("vm", "restart", "teller", "--outlet", outlet, program=BUILD / "guests/settle")
            assert pays(cluster, timeout=10)
        pay_at("london")
        pay_at("default")
        time.sleep(1)  # For the guest's taking of the outcome to be stored everywhere.
        snapshot = cluster.dev("snapshot", *cluster.hosts, "lease-store")["snapshot"]
        bank = cluster.dev("kill", "bank", only_daemon=True)["fault"]
        cluster.keel("vm", "move", "teller")
        pay_at("london")
        restore = cluster.dev("kill", *cluster.hosts, "lease-store", restore=snapshot)["fault"]
        if banks_late:
            london.stop()
            cluster.dev("heal", restore)
            cluster.wait_for_vm("teller", lambda vm: "so it waits for" in vm["reason"])
            time.sleep(2)  # For every host to have asked.
            london.start()
            time.sleep(2)
            cluster.dev("heal", bank)
        else:
            cluster.dev("heal", bank, restore)
        cluster.wait_for_vm("teller", lambda vm: "later generation" in vm["reason"], timeout=15)
    finally:
        london.stop()


def test_after_a_rebuild_a_vm_that_was_running_waits_for_no_outlet(start, tmp_path):
    cluster = start(hosts=3)
    london = London(cluster, tmp_path / "london")
    for host in cluster.hosts:
        london.tell(host)
        cluster.wait_until_protected("teller")
    cluster.keel("vm", "restart", "teller", "--outlet", "default", "--outlet", "london",
                 program=BUILD / "guests/settle")
    cluster.dev("heal", cluster.dev("kill", "lease-store", wipe=True)["fault"])

    def rebuilds():
        with suppress(CommandFailed):
            return cluster.keel("lease-store", "rebuild")
    wait_for(rebuilds, "a rebuild")
    assert pays(cluster, timeout=30)


@pytest.mark.timed
def test_a_distant_backup_does_not_hold_up_a_light_writer(start):
    cluster = start(hosts=3)
    cluster.create_vm("writer", guest="probe", memory_mib=8, disk_mib=1, hosts=MEMBERS)
    cluster.dev("slow-net", "h3", delay_ms=300)
    began = time.monotonic()
    for seed in range(100):
        cluster.send("writer", f"scribble 0 16 1 4096 {seed + 1}", via=["h1"])
        time.sleep(0.02)
        assert time.monotonic() < began + 8


@pytest.mark.timed
def test_a_failover_does_not_wait_for_a_backup_that_can_open_no_file(start):
    cluster = start()
    time.sleep(1)  # The backups of a new VM take a moment to connect.
    supervisor = cluster.server("h2")["pid"]
    for pid in (supervisor, *children_of(supervisor)):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (8, resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]))
    time.sleep(1)
    cluster.dev("kill", "h1")
    assert pays(cluster, "h3", "h4")


def test_a_primary_that_has_run_on_refills_two_emptied_backups(start):
    cluster = start(hosts=3)
    cluster.dev("heal", cluster.dev("kill", "h2", "h3", wipe=True)["fault"])
    assert pays(cluster, "h1", timeout=8)


@pytest.mark.timed
def test_the_primary_is_the_survivor_beside_two_emptied_backups(start):
    cluster = start(hosts=3)
    cluster.keel("vm", "move", "teller", to="h3")
    cluster.dev("heal", cluster.dev("kill", "h1", "h2", wipe=True)["fault"])
    time.sleep(3)
    plan = cluster.call("GET", "/v1/vms/teller/recover", via=["h3"])
    assert pays(cluster, "h3") if plan.status == 409 else json.loads(plan.body)["survivor"] == "h3"


@pytest.mark.timed
def test_a_vm_with_two_good_replicas_goes_on_without_the_lease_store(start):
    cluster = start(hosts=3)
    with Teller(cluster, "teller", via=["h1"]):
        away = cluster.dev("pause", "h3")["fault"]
        time.sleep(2)
        cluster.dev("kill", "lease-store")
        cluster.dev("heal", away)
        time.sleep(2)
    cluster.dev("kill", "h2")
    assert pays(cluster, "h1")


def test_a_spare_stands_in_for_a_second_lost_backup(start):
    cluster = start(hosts=6)
    with Teller(cluster, "teller", via=["h1"]):
        for lost in ("h2", "h3"):
            cluster.dev("kill", lost)
            cluster.wait_for_vm("teller", lambda vm: vm["protected"] and not any(
                one["host"] == lost and one["member"] for one in vm["replicas"]), via=["h1"], timeout=8)


@open_bug("known-crash-and-reboot-together-pause-for-good")
def test_a_vm_resumes_when_one_host_dies_as_another_reboots(start):
    cluster = start()
    cluster.dev("kill", "h1", "h2")
    cluster.dev("restart", "h2")
    assert pays(cluster, "h3", timeout=5)


def test_a_paused_vm_is_exported_from_a_host_that_has_restarted(start, tmp_path):
    cluster = start(hosts=3)
    cluster.dev("kill", *MEMBERS)
    cluster.dev("restart", "h1", "h2")
    wait_for(lambda: cluster.vm("teller", via=["h1"])["state"] == "paused", "the pause")
    cluster.keel("vm", "export", "teller", tmp_path / "export", host="h1")


def test_a_replica_that_does_not_vote_is_not_said_to_have_taken_a_stale_write(start):
    cluster = start(hosts=3)
    cluster.keel("vm", "move", "teller", to="h2")
    cluster.dev("kill", "lease-store")
    cluster.dev("kill", "h3", only_daemon=True)
    cluster.dev("restart", "h3")
    with pytest.raises(CommandFailed) as failure:
        cluster.keel("replica", "stale-write", "teller")
    assert failure.value.code == 4


def test_a_host_that_has_just_rebooted_is_not_said_to_take_a_stale_write(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("teller", hosts=MEMBERS)
    cluster.dev("slow-net", "h3", delay_ms=50)  # It lengthens the time before h3 knows its promise.
    for _ in range(3):
        cluster.wait_until_protected("teller")
        cluster.dev("reboot", "h3")
        for _ in range(15):
            try:
                cluster.keel("replica", "stale-write", "teller", host="h3")
            except CommandFailed as unasked:
                assert '"refused"' not in unasked.output
