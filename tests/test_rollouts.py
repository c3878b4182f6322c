"""`keel apply` on HTTP services: it stops at the first VM that does not serve, and goes back exactly."""

import itertools
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest

from harness import BUILD, wait_for
from harness.cluster import run
from open_bugs import open_bug
from test_apply import REFUSED, UNKNOWN, refusal, write_vms
from test_languages import GO, SOURCES, output
from test_services import parsed
from test_waiting_work import stalled_bank

VMS = ["shop-1", "shop-2", "shop-3"]
PAYS = {"safe_to_end": "between-requests"}  # For the tests in which it is asked to.


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "flawed"
    output(GO, "build", "-o", path, SOURCES / "flawed.go")
    return path


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture
def declare(tmp_path, program):
    """Each file is in a folder of its own, as if it were on another machine."""
    numbers = itertools.count()

    def write(flaw="", files=None, **keys):
        folder = tmp_path / str(next(numbers))
        (folder / "root/app").mkdir(parents=True)
        for name, content in (files or {}).items():
            (folder / "root/app" / name).write_bytes(content)
            (folder / "root/app" / name).chmod(0o755)
        for name in ("old", "new"):
            (folder / name).write_text(name)
        where = {"program": str(program)} if files is None else {"root": "root", "program": "/app/shop"}
        return write_vms(folder, **{"name": "shop", "count": len(VMS), "http": 8080, "env": {"FLAW": flaw}}
                         | where | keys)
    return write


def ask(c, vm, path="/"):
    return parsed(c.call("PUT", f"/v1/vms/{vm}/inbox/a/{next(c.numbers)}?path={path}").body).body.decode()


@contextmanager
def traffic(c):
    """Gives the number of requests to each VM that did not get 200."""
    failed, stop = Counter(), threading.Event()

    def send(vm):
        with closing(c.api(patience=2)) as api:
            while not stop.wait(0.01):
                answer = api.call("PUT", f"/v1/vms/{vm}/inbox/load/{next(c.numbers)}", timeout=120)
                failed[vm] += answer.status != 200 or parsed(answer.body).status != 200

    with ThreadPoolExecutor(len(VMS)) as pool:
        senders = [pool.submit(send, vm) for vm in VMS]
        try:
            wait_for(lambda: len(failed) == len(VMS), "the first replies")
            yield failed
        finally:
            stop.set()
        for sender in senders:
            sender.result()


def settings(c):
    """Labels too, since a rollout must leave none behind."""
    return [(vm["program"]["env"], vm["state"], vm["labels"]) for vm in map(c.vm, VMS)]


@contextmanager
def running_apply(c, file, *options):
    keel = [BUILD / "bin/keel", "--profile", c.profile]
    with subprocess.Popen([*keel, "apply", file, "--yes", *options]) as command:
        try:
            yield command
        finally:
            command.kill()


def await_flaw(c, name):
    c.wait_for_vm(name, lambda vm: vm["program"] and vm["program"]["env"]["FLAW"] and not vm["restarting"])


def is_in_the_way(c, file):
    code, message = refusal(c, "apply", file, yes=True, watch=0.2)
    return code == REFUSED and "keel apply --abort" in message


def abort(c, *file):
    return c.keel("apply", *file, abort=True, yes=True)["returned"]


def kill_apply_at_its_first_vm(c, file):
    with running_apply(c, file, "--watch", "600"):
        await_flaw(c, VMS[0])


@pytest.mark.parametrize("flaw, keys, complaint", [
    ("wrong port", {"start_within_s": 2}, "listen"), ("panics", {}, "no usable response"),
    ("some 500s", {}, "were errors"), ("hangs", {}, "answers none"),
    ("unhealthy", {"start_within_s": 5, "health": "/health"}, "keeps its old program.*it got 503"),
    ("unhealthy", {"up_after_s": 0, "start_within_s": 5, "health": "/health"}, "/health answers 503")
], ids=lambda p: str(p)[:10])
def test_a_rollout_stops_at_the_first_vm_that_does_not_serve(c, declare, flaw, keys, complaint):
    c.keel("apply", declare(), watch=0)
    before = settings(c)
    with traffic(c) as failed:
        code, message = refusal(c, "apply", declare(flaw, **keys), yes=True)
    assert code == REFUSED and re.search(f"failed at shop-1: .*{complaint}", message), message
    assert settings(c) == before
    assert [failed[vm] for vm in VMS[1:]] == [0, 0]
    assert {event["vm"] for event in c.events(kind="restarted") if event["vm_id"] in
            [c.vm(vm)["id"] for vm in VMS]} <= {"shop-1"}


def test_errors_that_the_old_program_gave_too_or_a_slow_health_path_stop_nothing(c, declare):
    c.keel("apply", declare("some 500s"), watch=0)
    with traffic(c) as failed:
        wait_for(lambda: min(failed.values()) >= 20, "a baseline")
        c.keel("apply", declare(env={"FLAW": "some 500s", "KEY": "1"}), yes=True, watch=1, batch=2)
    c.keel("apply", declare("warms up", health="/health"), yes=True, watch=0, batch=2)
    assert c.keel("apply", declare("warms up"), yes=True, watch=0, batch=2)["changes"][0]["what"] == [
        "restart for health"]
    assert c.vm("shop-1")["program"]["health"] is None
    assert settings(c) == [({"FLAW": "warms up"}, "running", {})] * len(VMS)
    assert c.keel("status")["problems"] == []


@pytest.mark.parametrize("flaw, complaint", [("wrong port", "listens"), ("unhealthy", "503")])
def test_a_new_vm_that_does_not_serve_fails_the_command_each_time(c, declare, flaw, complaint):
    file = declare(flaw, health="/health", start_within_s=2, count=1)
    for _ in range(2):
        code, message = refusal(c, "apply", file)
        assert code == REFUSED and complaint in message
    c.keel("apply", declare(health="/health"), yes=True, watch=0)


def test_errors_show_everywhere_and_fail_a_repeated_apply(c, declare):
    def by_keel():
        return sum(c.metric(host, 'keel_service_errors_total{by="keel"}') for host in c.hosts)

    file, earlier = declare("panics"), by_keel()
    c.keel("apply", file, watch=0)
    with traffic(c) as failed:
        wait_for(lambda: all(vm["usage"]["errors_per_s"] for vm in c.keel("top", sort="errors")["vms"]),
                 "errors in `top`")
    assert by_keel() - earlier == failed.total()
    assert sum(c.metric(host, "keel_vms_failing") for host in c.hosts) == len(VMS)
    status = run(BUILD / "bin/keel", "--profile", c.profile, "status")
    assert "3 FAILING" in status and f"{failed['shop-2']} of its latest" in status
    code, message = refusal(c, "apply", file)
    assert code == REFUSED and "not every VM serves" in message


def test_create_and_restart_wait_for_a_health_path(c, program):
    c.keel("vm", "create", "shop", program=program, http=8080, health="/health", env="FLAW=warms up")
    assert parsed(c.call("PUT", "/v1/vms/shop/inbox/a/1?path=/health").body).status == 200
    code, message = refusal(c, "vm", "restart", "shop", program=program, env="FLAW=unhealthy", start_within=3,
                            up_after="0")  # The rehearsal would refuse it first.
    assert code == REFUSED and "/health answers 503" in message
    c.keel("vm", "restart", "shop", program=program, health="")
    assert c.vm("shop")["program"]["health"] is None


@pytest.mark.parametrize("then", ["panics", "exits", "warms up"])
def test_a_killed_rollout_is_settled_by_the_next_from_any_machine(c, declare, then):
    """The next one has the same bad release, another bad one, or a good one."""
    c.keel("apply", declare(), watch=0)
    kill_apply_at_its_first_vm(c, declare("panics"))
    with traffic(c) as failed:
        wait_for(lambda: failed["shop-1"], "an error")
        if then != "panics":
            assert is_in_the_way(c, declare(then)) and abort(c) == ["shop-1"]
        if then == "warms up":
            c.keel("apply", declare(then), yes=True, watch=0)
        else:
            assert refusal(c, "apply", declare(then), yes=True)[0] == REFUSED
    assert settings(c) == [({"FLAW": then if then == "warms up" else ""}, "running", {})] * len(VMS)


def test_a_release_that_was_withdrawn_during_the_watch_is_not_called_done(c, declare):
    c.keel("apply", declare(count=1), watch=0)
    kill_apply_at_its_first_vm(c, file := declare("harmless", count=1))
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", file, "--watch", "600"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as applying:
        assert applying.stdout.readline() == "shop-1:\n"
        c.keel("vm", "restart", "shop-1", back=True)
    assert applying.returncode == UNKNOWN
    c.keel("apply", file, yes=True, watch=0)
    assert (c.vm("shop-1")["program"]["env"], c.vm("shop-1")["labels"]) == ({"FLAW": "harmless"}, {})


@pytest.mark.parametrize("bad", ["adds a file", "renames a secret", "holds only the changed file"])
def test_going_back_is_exact(c, declare, program, bad):
    good = {"shop": program.read_bytes(), "fee": b"5"}
    c.keel("apply", declare(files=good, secrets={"TOKEN": "old"}), watch=0)
    file = {"adds a file": lambda: declare(files=good | {"broken": b""}, secrets={"TOKEN": "new"}),
            "renames a secret": lambda: declare("exits", files=good, secrets={"KEY": "new"}),
            "holds only the changed file": lambda: declare("exits", files={"fee": b"7"})}[bad]()
    with traffic(c):
        assert refusal(c, "apply", file, yes=True)[0] == REFUSED
    assert [ask(c, vm) for vm in VMS] == ["fee=5 TOKEN=old KEY="] * len(VMS)
    assert c.keel("apply", declare(files=good, secrets={"TOKEN": "old"}))["changes"] == []


def test_a_large_root_rolls_out_and_back(c, declare, program):
    files = {"shop": program.read_bytes(), "fee": b"5", "large": os.urandom(70 << 20)}
    c.keel("apply", declare(files=files, count=1), watch=0)
    c.keel("apply", declare(files=files, count=1, env={"KEY": "1"}), yes=True, watch=0)
    bad = declare("unhealthy", files=files | {"fee": b"7"}, count=1, health="/health", start_within_s=3)
    assert "503" in refusal(c, "apply", bad, yes=True)[1]
    assert ask(c, "shop-1") == "fee=5 TOKEN= KEY=1"


def test_a_fresh_copy_of_the_folder_changes_nothing(c, program, tmp_path):
    first = tmp_path / "first"
    first.mkdir()
    shutil.copy(program, first / "shop")
    file = write_vms(first, name="shop", root=".", program="/shop", http=8080)
    c.keel("apply", file, watch=0)
    copy = shutil.copytree(first, tmp_path / "second", copy_function=shutil.copy)
    os.utime(copy / "shop", (1, 1))
    (copy / "vms.toml").write_text(file.read_text() + "# A remark.\n")
    assert [c.keel("apply", again)["changes"] for again in (file, copy / "vms.toml")] == [[], []]
    assert sorted(os.listdir(first)) == ["shop", "vms.toml"]


def test_the_plan_stops_at_a_file_that_the_guest_has_written(c, declare, program):
    files = {"shop": program.read_bytes(), "fee": b"5"}
    c.keel("apply", declare(files=files), watch=0)
    ask(c, "shop-3", "/write?6")
    for only_plan in (True, False):
        code, message = refusal(c, "apply", declare(files=files | {"fee": b"7"}), yes=True, plan=only_plan)
        assert code == REFUSED and "shop-3" in message and "/app/fee" in message
    assert [ask(c, vm)[:5] for vm in VMS] == ["fee=5", "fee=5", "fee=6"]
    c.keel("apply", declare(files=files | {"fee": b"7"}, overwrite=["/app/fee"]), yes=True, watch=0, batch=2)
    assert [ask(c, vm)[:5] for vm in VMS] == ["fee=7"] * 3


@pytest.mark.parametrize("keys", [{}, {"whole_root": True, "overwrite": ["/app/fee"]}], ids=["laid", "whole"])
def test_an_unchanged_root_leaves_alone_what_the_guest_has_done(c, declare, program, keys):
    keys = keys | {"files": {"shop": program.read_bytes(), "fee": b"5"}, "count": 2}
    c.keel("apply", declare(**keys), watch=0)
    ask(c, "shop-1", "/remove")
    ask(c, "shop-2", "/write?6")
    assert c.keel("apply", declare(**keys), plan=True)["changes"] == []
    c.keel("apply", declare(env={"KEY": "1"}, **keys), yes=True, watch=0)
    assert [ask(c, vm) for vm in VMS[:2]] == ["fee= TOKEN= KEY=1", "fee=6 TOKEN= KEY=1"]


def test_a_file_that_may_be_a_paid_batch_is_refused_before_anything_changes(c, declare, program):
    def file(fee):
        return declare(files={"shop": program.read_bytes(), "fee": fee}, overwrite=["/app/fee"], count=1)
    c.keel("apply", file(b"5"), watch=0)
    ask(c, "shop-1", "/write?paid")
    c.keel("apply", file(b"6"), yes=True, watch=0)
    code, message = refusal(c, "apply", file(b"5"), yes=True, watch=0)
    assert code == REFUSED and re.search("shop-1: .* the guest changed /app/fee", message)
    assert ask(c, "shop-1") == "fee=6 TOKEN= KEY="


@pytest.mark.parametrize("first", ["created", "restarted"])
def test_a_vm_that_crashes_after_its_own_watch_stops_the_pruning(c, declare, first):
    c.create_vm("old", kind="worker")
    if first == "restarted":
        c.keel("apply", declare(count=1), watch=0)
    file = declare("exits", count=2, health="/health")  # With that, no probe finds the flaw first.
    with running_apply(c, file, "--prune", "name=old", "--watch", "2") as command:
        wait_for(lambda: c.call("GET", "/v1/vms/shop-2").status == 200, "the second VM")
        command.send_signal(signal.SIGSTOP)
        c.call("PUT", "/v1/vms/shop-1/inbox/a/1")
        command.send_signal(signal.SIGCONT)
        assert command.wait(60) == REFUSED
    assert c.vm("old")["state"] == "running"
    assert c.vm("shop-1")["program"]["env"] == {"FLAW": "" if first == "restarted" else "exits"}


def test_the_later_of_two_commands_takes_over_with_the_way_back(c, declare):
    c.keel("apply", declare(), watch=0)
    before, bad = settings(c), declare("panics")
    with running_apply(c, bad, "--watch", "600") as earlier:
        await_flaw(c, "shop-1")
        with running_apply(c, bad, "--watch", "600") as later:
            assert earlier.wait(30) == UNKNOWN
            ask(c, "shop-1")
            assert later.wait(60) == REFUSED
    assert settings(c) == before


def test_an_abort_takes_back_an_interrupted_rollout_that_hangs(c, declare):
    c.keel("apply", good := declare(count=1), watch=0)
    kill_apply_at_its_first_vm(c, declare("hangs", count=1))
    with pytest.raises(TimeoutError):
        c.call("PUT", "/v1/vms/shop-1/inbox/stuck/1", patience=0.3, timeout=0)
    c.wait_for_vm("shop-1", lambda vm: vm["open_requests"])
    assert is_in_the_way(c, good) and abort(c, good) == ["shop-1"]
    assert c.keel("apply", good)["changes"] == []
    assert (ask(c, "shop-1"), c.vm("shop-1")["labels"]) == ("fee= TOKEN= KEY=", {})


def test_an_abort_takes_back_an_interrupted_overwrite(c, declare, program):
    files = {"shop": program.read_bytes(), "fee": b"5"}
    c.keel("apply", good := declare(files=files, count=1), watch=0)
    ask(c, "shop-1", "/write?6")
    kill_apply_at_its_first_vm(c, declare("panics", files | {"fee": b"7"}, overwrite=["/app/fee"], count=1))
    assert is_in_the_way(c, good) and abort(c) == ["shop-1"]
    assert c.keel("apply", good)["changes"] == []
    assert (ask(c, "shop-1"), c.vm("shop-1")["labels"]) == ("fee=6 TOKEN= KEY=", {})


def test_an_old_file_changes_nothing_beside_a_good_interrupted_overwrite(c, declare, program):
    files = {"shop": program.read_bytes(), "fee": b"5"}
    c.keel("apply", old := declare(files=files, count=2), watch=0)
    for vm in VMS[:2]:
        ask(c, vm, "/write?6")
    new = declare(files=files | {"fee": b"7"}, overwrite=["/app/fee"], count=2)
    with running_apply(c, new, "--watch", "2"):
        c.wait_for_vm("shop-2", lambda vm: vm["program"]["release"] == 2 and not vm["restarting"])
    assert refusal(c, "apply", old, yes=True, watch=0.2)[0] == REFUSED
    assert [ask(c, vm) for vm in VMS[:2]] == ["fee=7 TOKEN= KEY="] * 2


def test_a_bad_release_leaves_a_whole_group_on_a_good_interrupted_one(c, declare):
    c.keel("apply", declare(count=2), watch=0)
    with running_apply(c, declare("harmless", count=2), "--watch", "2"):
        await_flaw(c, "shop-2")
    assert refusal(c, "apply", declare("panics", count=2), yes=True, watch=0.2)[0] == REFUSED
    assert [c.vm(vm)["program"]["env"] for vm in VMS[:2]] == [{"FLAW": "harmless"}] * 2


def test_a_bad_release_after_an_interrupted_one_leaves_two_groups_on_the_same(c, declare):
    def file(api, shop):
        path = declare(shop, count=1)
        path.write_text(declare(api, name="api", count=1).read_text() + path.read_text())
        return path

    c.keel("apply", file("", ""), watch=0)
    with running_apply(c, file("harmless", "harmless"), "--watch", "2"):
        for vm in ("api-1", "shop-1"):
            await_flaw(c, vm)
    assert refusal(c, "apply", file("harmless", "panics"), yes=True, watch=0.2)[0] == REFUSED
    assert c.vm("api-1")["program"]["env"] == c.vm("shop-1")["program"]["env"]
    assert abort(c) == ["api-1", "shop-1"]
    assert refusal(c, "apply", file("harmless", "panics"), yes=True, watch=0.2)[0] == REFUSED
    assert [c.vm(vm)["program"]["env"] for vm in ("api-1", "shop-1")] == [{"FLAW": ""}] * 2


def test_an_interrupted_rollout_that_no_request_has_reached_is_probed_by_the_next(c, declare):
    c.keel("apply", declare(count=1), watch=0)
    kill_apply_at_its_first_vm(c, declare("panics", count=1))
    assert is_in_the_way(c, declare(env={"FLAW": "panics", "KEY": "1"}, count=1))
    assert "in a rehearsal" in refusal(c, "apply", declare("panics", count=1), yes=True, watch=0.2)[1]
    assert (ask(c, "shop-1"), c.vm("shop-1")["labels"]) == ("fee= TOKEN= KEY=", {})


def test_a_health_path_that_waits_behind_a_silent_bank_condemns_no_release(c, declare):
    c.keel("apply", declare(count=1, health="/health", **PAYS), watch=0)
    kill_apply_at_its_first_vm(c, file := declare("harmless", count=1, health="/health", **PAYS))
    with ThreadPoolExecutor(2) as pool:
        fault = c.dev("pause", "bank")["fault"]
        try:
            payment = pool.submit(c.call, "PUT", "/v1/vms/shop-1/inbox/a/1?path=/pay?rent", timeout=90)
            c.wait_for_vm("shop-1", lambda vm: vm["swaps_issued"])
            file.write_text(file.read_text() + "start_within_s = 2\n")
            command = pool.submit(c.keel, "apply", file, watch=0)
            time.sleep(6)  # Longer than the health path has to pass.
        finally:
            c.dev("heal", fault)
        command.result()
        assert payment.result().status == 200
    assert c.vm("shop-1")["program"]["env"] == {"FLAW": "harmless"}


def test_a_stopped_vm_is_no_trial_of_a_release(c, declare):
    c.keel("apply", declare(), watch=0)
    c.keel("vm", "stop", "shop-1")
    with running_apply(c, declare("harmless"), "--batch", "2", "--watch", "600"):
        await_flaw(c, "shop-2")
        assert [vm["name"] for vm in c.keel("vm", "list", "keel.rollout=*")["vms"]] == ["shop-2"]


@pytest.mark.parametrize("flaw", ["panics", "exits"])
def test_a_bad_release_that_no_request_has_reached_does_not_pass(c, declare, flaw):
    c.keel("apply", declare(), watch=0)
    before = settings(c)
    code, message = refusal(c, "apply", declare(flaw), yes=True, watch=0.2)
    assert code == REFUSED and "failed at shop-1: in a rehearsal" in message
    assert settings(c) == before


def test_the_command_says_what_has_tried_a_release_that_fails_only_payments(c, declare):
    c.keel("apply", declare(count=1), watch=0)
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", "--yes", "--watch", "0.2"]
    told = subprocess.run([*command, declare("cannot pay", count=1)], capture_output=True, text=True,
                          check=True)
    assert "no request and no health path has tried the release on shop-1" in told.stderr
    result = c.keel("apply", declare("cannot pay", count=1, health="/health"), yes=True, watch=0.2)
    assert (result.get("untried"), result["tried_by_health_path"]) == (None, ["shop-1"])
    assert c.keel("apply", declare(count=1), yes=True, watch=0.2)["untried"] == ["shop-1"]
    with running_apply(c, declare("cannot pay", count=1), "--watch", "600") as applying:
        await_flaw(c, "shop-1")
        ask(c, "shop-1", "/pay?rent")
        assert applying.wait(60) == REFUSED


def test_a_probe_has_no_effect_and_blames_no_error_that_the_old_release_gives_too(c, declare):
    c.keel("apply", declare("exits", count=1), watch=0)
    c.keel("apply", declare(env={"FLAW": "exits", "KEY": "1"}, count=1), yes=True, watch=0.2)
    vm = c.vm("shop-1")
    assert (vm["state"], vm["program"]["release"], vm["restart_failure"]) == ("running", 2, None)


def test_a_stopped_service_is_not_probed(c, declare):
    c.keel("apply", declare(count=1), watch=0)
    c.keel("vm", "stop", "shop-1")
    c.keel("apply", declare("harmless", count=1), yes=True, watch=0.2)
    assert c.vm("shop-1")["program"]["env"] == {"FLAW": "harmless"}


def test_nothing_is_pruned_on_the_strength_of_a_release_that_nothing_has_tried(c, declare):
    c.keel("apply", declare("exits", count=1), watch=0)  # So a failed probe shows nothing.
    c.create_vm("old", kind="worker")
    file, options = declare("panics", count=1), {"yes": True, "watch": 0.2, "prune": "name=old"}
    for _ in range(2):
        assert refusal(c, "apply", file, **options)[0] == UNKNOWN
        assert c.vm("old")["state"] == "running"
    ask(c, "shop-1", "/health")
    c.keel("apply", file, **options)
    assert c.call("GET", "/v1/vms/old").status == 404
    assert c.vm("shop-1")["labels"] == {}


def test_nothing_is_pruned_on_the_strength_of_a_created_service_that_nothing_has_tried(c, declare):
    c.create_vm("old", kind="worker")
    options = {"yes": True, "watch": 0.2, "prune": "name=old"}
    for _ in range(2):  # To the second command it is no new program.
        assert refusal(c, "apply", declare("panics", count=1), **options)[0] == UNKNOWN
        assert c.vm("old")["state"] == "running"
    c.keel("apply", declare(name="good", count=1), **options)
    assert c.call("GET", "/v1/vms/old").status == 404


def test_nothing_is_pruned_beside_a_service_that_is_stopped(c, declare):
    c.create_vm("old", kind="worker")
    c.keel("apply", file := declare("panics", count=1), watch=0)
    c.keel("vm", "stop", "shop-1")
    assert refusal(c, "apply", file, yes=True, watch=0.2, prune="name=old")[0] == UNKNOWN
    assert c.vm("old")["state"] == "running"


def test_nothing_is_pruned_beside_a_stopped_guest_with_no_port(c, tmp_path):
    c.create_vm("old", kind="worker")
    c.keel("apply", file := write_vms(tmp_path, name="new", program=str(BUILD / "guests/settle")), watch=0)
    c.keel("vm", "stop", "new")
    assert refusal(c, "apply", file, yes=True, watch=0.2, prune="name=old")[0] == UNKNOWN
    assert c.vm("old")["state"] == "running"


@pytest.mark.parametrize("count, code", [(1, REFUSED), (2, 1)])
def test_a_service_that_was_stopped_while_it_paid_is_refused_at_once(c, declare, count, code):
    c.keel("apply", declare(count=count, **PAYS), watch=0)
    with stalled_bank(c):
        with pytest.raises(TimeoutError):
            c.call("PUT", f"/v1/vms/shop-1/inbox/a/1?path=/pay?stopped{count}", patience=0.5, timeout=0)
        c.wait_for_vm("shop-1", lambda vm: vm["swaps_issued"] == 1)
        c.keel("vm", "stop", "shop-1")
    file = declare("warms up", count=count, **PAYS)
    status, message = refusal(c, "apply", file, yes=True, watch=0)
    assert status == code and "must be started first" in message
    assert ("keel.rollout" in c.vm("shop-1")["labels"]) == (count > 1)
    c.keel("vm", "start", "shop-1")
    c.keel("apply", file, yes=True, watch=0)
    assert not c.vm("shop-1")["labels"]


def test_a_service_that_skips_the_rehearsal_is_probed_before_pruning(c, declare):
    c.keel("apply", declare(count=1, up_after_s=0), watch=0)
    c.create_vm("old", kind="worker")
    options = {"yes": True, "watch": 0.2, "prune": "name=old"}
    assert refusal(c, "apply", declare("panics", count=1, up_after_s=0), **options)[0] == REFUSED
    assert c.vm("old")["state"] == "running"
    c.keel("apply", declare("harmless", count=1, up_after_s=0), **options)
    assert c.call("GET", "/v1/vms/old").status == 404


def test_a_release_whose_crash_has_left_its_vm_held_is_taken_back(c, declare):
    keys = {"count": 1, "restart": "on-failure"} | PAYS
    c.keel("apply", declare(**keys), watch=0)
    with running_apply(c, declare("pays and exits", **keys), "--watch", "3600") as command:
        await_flaw(c, "shop-1")
        command.send_signal(signal.SIGSTOP)  # So that it first looks when the policy has acted.
        os.waitpid(command.pid, os.WUNTRACED)
        c.call("PUT", "/v1/vms/shop-1/inbox/a/1?path=/pay?rent")
        c.wait_for_vm("shop-1", lambda vm: vm["held"])
        command.send_signal(signal.SIGCONT)
        assert command.wait(100) != 0
    assert c.vm("shop-1")["program"]["env"] == {"FLAW": ""}


@open_bug("a release that has lost its outlet passes on Keel's 404 for each call, and only 5xx count")
def test_a_release_that_refuses_every_request_does_not_pass(c, declare):
    c.keel("apply", declare(), watch=0)
    with traffic(c):
        c.wait_for_vm("shop-1", lambda vm: vm["usage"]["latest_replies"]["count"] > 20)
        with running_apply(c, declare("finds nothing"), "--watch", "1") as command:
            assert command.wait() == REFUSED
