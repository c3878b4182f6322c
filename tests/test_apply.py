"""keel apply, labels and selectors."""

import hashlib
import json
import re
import shutil
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed
from harness.cluster import run, wait_for
from harness.teller import Teller, tally
from test_restart import keel
from upgrade.test_rolling import exported_file

USAGE, REFUSED, UNKNOWN, INTERRUPTED = 2, 3, 5, 130


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def write_vms(folder, **keys):
    def toml(value):
        if isinstance(value, dict):
            return "{" + ", ".join(f"{toml(key)} = {toml(item)}" for key, item in value.items()) + "}"
        return json.dumps(value)

    lines = "".join(f"{key} = {toml(value)}\n" for key, value in keys.items() if value is not None)
    (folder / "vms.toml").write_text("[[vm]]\n" + lines)
    return folder / "vms.toml"


@pytest.fixture
def declare(tmp_path):
    """declare(name="teller", count=3) writes the file. `settle2` differs from `settle` only as a file.

    The guests pay only for a request, unless a test's arguments make them. None leaves a key out.
    """
    for guest in ("settle", "tenant", "starter"):
        shutil.copy(BUILD / "guests" / guest, tmp_path)
    (tmp_path / "settle2").write_bytes((tmp_path / "settle").read_bytes() + b"2")

    def write(**keys):
        return write_vms(tmp_path, **{"name": "teller", "program": "settle", "memory": 16,
                                      "safe_to_end": "between-requests"} | keys)
    return write


def refusal(c, *arguments, **options):
    with pytest.raises(CommandFailed) as failed:
        c.keel(*arguments, **options)
    return failed.value.code, failed.value.message


def programs(c):
    return {vm["name"]: (vm["program"]["name"], vm["state"]) for vm in c.keel("vm", "list")["vms"]}


def changes(c):
    return [action["id"] for action in c.keel("audit", all=True)["actions"]]


def test_the_documented_file_is_planned_applied_and_safe_to_repeat(c, tmp_path):
    manual = (Path(__file__).parents[1] / "docs/operations/apply.md").read_text()
    example = re.search("```toml\n(.*?)```", manual, re.S)[1]
    file = tmp_path / "vms.toml"
    file.write_text(example.replace("100", "3").replace("build/", f"{BUILD}/"))
    c.create_vm("bystander")
    before = changes(c)
    plan = c.keel("apply", file, plan=True)
    assert [group["vms"] for group in plan["changes"]] == [["teller-1", "teller-2", "teller-3"]]
    assert changes(c) == before

    assert c.keel("apply", file) == plan
    vms = c.keel("vm", "list", "app=teller")["vms"]
    assert [(vm["state"], vm["protected"], vm["disk_mib"]) for vm in vms] == [("running", True, 32)] * 3
    digest = hashlib.sha256((BUILD / "guests/settle").read_bytes()).hexdigest()
    assert f"settle {digest[:12]}" in run(BUILD / "bin/keel", "--profile", c.profile, "vm", "list")

    before = changes(c)
    assert c.keel("apply", file) == {"changes": [], "unchanged": 3, "undeclared": 1}
    assert changes(c) == before


def test_nothing_is_deleted_or_restarted_unasked(c, declare):
    c.create_vm("bystander")
    c.keel("apply", declare(count=3, labels={"app": "teller", "old": "yes"}))
    assert c.send("teller-1", "settle unasked paid") == "settled 1"
    file = declare(count=2, labels={"app": "teller"})
    assert c.keel("apply", file)["undeclared"] == 2
    assert c.vm("teller-1")["labels"] == {"app": "teller"}
    assert refusal(c, "apply", file, prune="app=teller")[0] == REFUSED
    assert refusal(c, "apply", declare(count=2, program="settle2"))[0] == REFUSED
    assert "shrink" in refusal(c, "apply", declare(count=2, memory=8), yes=True)[1]
    assert len(programs(c)) == 4

    c.keel("apply", declare(count=2, labels={"app": "teller"}), prune="app=teller", yes=True)
    assert set(programs(c)) == {"bystander", "teller-1", "teller-2"}
    assert c.send("teller-1", "count") == "settled 1 refused 0"


@pytest.mark.parametrize("keys, complaint", [
    ({"memroy": 16}, "memroy"), ({"memory": "16 apples"}, "memory must be a size"), ({"memory": 1}, "from 8"),
    ({"program": "missing"}, "missing"), ({"program": "vms.toml"}, "cannot run"), ({"count": -1}, "count"),
    ({"labels": {"app": "a b"}}, "labels"), ({"env": {"KEEL_X": "1"}}, "KEEL_"), ({"env": {"N": 1}}, "env.N"),
    ({"secrets": {"TOKEN": "hunter2"}}, "secrets.TOKEN"), ({"health": "/ok"}, "needs an HTTP port"),
    ({"http": 80, "health": "ok"}, "begins with /"), ({"concurrency": 0}, "from 1 to 2048"),
    ({"kind": "chore"}, "job or worker"), ({"kind": "worker", "run": "may"}, "only a job"),
    ({"labels": {"keel.rollout": "1"}}, "a rollout sets")], ids=str)
def test_a_mistake_in_the_file_is_named_and_changes_nothing(c, declare, keys, complaint):
    code, message = refusal(c, "apply", declare(**keys))
    assert code == USAGE and complaint in message and "vms.toml:" in message and "hunter2" not in message
    assert programs(c) == {}


def test_concurrency_is_changed_with_no_restart(c, declare):
    c.keel("apply", declare(concurrency=5))
    assert (c.vm("teller")["concurrency"], c.send("teller", "settle places paid")) == (5, "settled 1")
    for keys, change in ({"concurrency": 40}, "40"), ({}, "the default"):
        assert c.keel("apply", declare(**keys))["changes"][0]["what"] == [f"set concurrency to {change}"]
        assert c.vm("teller")["concurrency"] == keys.get("concurrency")
    assert c.send("teller", "count") == "settled 1 refused 0"


def test_a_path_means_what_it_does_to_the_shell_if_the_file_is_behind_a_link(c, tmp_path):
    for folder, guest in ("releases/42/bin", "settle"), ("bin", "starter"):
        (tmp_path / folder).mkdir(parents=True)
        shutil.copy(BUILD / "guests" / guest, tmp_path / folder / "teller")
    (tmp_path / "releases/42/deploy").mkdir()
    (tmp_path / "current").symlink_to("releases/42/deploy")
    file = write_vms(tmp_path / "current", name="teller", program="../bin/teller")
    c.keel("apply", file, watch=0)
    assert c.send("teller", "count") == "settled 0 refused 0"
    (tmp_path / "bin/teller").unlink()
    assert [c.keel("apply", named)["changes"] for named in (file, file.resolve())] == [[], []]


def test_a_rollout_fails_no_request_and_a_bad_program_never_replaces_a_good_one(c, declare):
    c.keel("apply", declare(count=4))
    c.bank("behave", reply_ms=[20, 20])
    with ExitStack() as running:
        tellers = [running.enter_context(Teller(c, name, per_s=200)) for name in programs(c)]
        c.keel("apply", declare(count=4, program="settle2"), yes=True, batch=2, watch=0.2)
        code, message = refusal(c, "apply", declare(count=4, program="starter", args=["abort"]), yes=True)
        assert (code, "signal 6" in message) == (REFUSED, True)
        for teller in tellers:
            teller.wait_for_progress()
    c.bank("behave")
    assert set(programs(c).values()) == {("settle2", "running")}
    assert tally(c, *tellers).exactly_once()


def test_a_crash_after_a_ctrl_c_still_takes_every_vm_back(c, declare):
    c.keel("apply", declare(count=4, program="tenant", env={"OLD": "kept"}))
    file = declare(count=4, program="tenant", args=["fragile"], env={"NEW": "gone"})
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", file, "--yes", "--watch", "600"]
    with subprocess.Popen(command) as applying:
        wait_for(lambda: c.vm("teller-1")["program"]["args"], "the first VM's new program")
        applying.send_signal(signal.SIGINT)
    assert applying.returncode == INTERRUPTED
    assert [c.vm(name)["program"]["args"] for name in programs(c)] == [["fragile"], [], [], []]

    assert c.call("PUT", "/v1/vms/teller-1/inbox/a/1", b"sum").status == 409
    code, message = refusal(c, "apply", file, yes=True, watch=0)
    assert (code, "teller-1" in message, "signal 6" in message) == (REFUSED, True, True)
    for name in programs(c):
        assert [c.send(name, f"get {variable}") for variable in ("OLD", "NEW")] == ["kept", "unset"]


def test_a_crash_in_a_later_batch_takes_the_earlier_ones_back(c, declare):
    c.keel("apply", declare(count=3))
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", "--yes", "--batch", "1", "--watch", "2",
               declare(count=3, program="tenant", args=["fragile"])]
    with subprocess.Popen(command) as applying:
        wait_for(lambda: programs(c)["teller-2"][0] == "tenant", "the second batch")
        applying.send_signal(signal.SIGSTOP)
        assert c.call("PUT", "/v1/vms/teller-2/inbox/a/1", b"sum").status == 409
        applying.send_signal(signal.SIGCONT)
    assert applying.returncode == REFUSED
    assert set(programs(c).values()) == {("settle", "running")}


def test_a_crash_counts_although_a_policy_restarts_the_program(c, declare):
    c.keel("apply", declare())
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", "--yes", "--watch", "600",
               declare(program="tenant", args=["fragile"], restart="on-failure")]
    with subprocess.Popen(command) as applying:
        wait_for(lambda: programs(c)["teller"][0] == "tenant", "the new program")
        applying.send_signal(signal.SIGSTOP)
        c.call("PUT", "/v1/vms/teller/inbox/a/1", b"sum")
        c.wait_for_vm("teller", lambda vm: vm["program"]["restarts"])
        applying.send_signal(signal.SIGCONT)
    assert (applying.returncode, programs(c)) == (REFUSED, {"teller": ("settle", "running")})
    assert c.vm("teller")["program"]["restart"] == "never"


def test_a_program_that_was_never_applied_is_put_back_too(c, declare):
    c.create_vm("teller", safe_to_end="between-requests")
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", "--yes", "--watch", "600",
               declare(program="tenant", args=["fragile"])]
    with subprocess.Popen(command) as applying:
        c.wait_for_vm("teller", lambda vm: vm["program"]["args"] and not vm["restarting"])
        c.call("PUT", "/v1/vms/teller/inbox/a/1", b"sum")
    assert (applying.returncode, c.send("teller", "count")) == (REFUSED, "settled 0 refused 0")


@pytest.mark.parametrize("change", ["a failed rehearsal", "a later crash", "more memory"])
def test_a_job_that_has_finished_is_not_run_again(c, declare, change):
    job = {"program": "starter", "args": [f"pay=wages after {change}", "exit=0"], "safe_to_end": None}
    c.keel("apply", declare(**job), watch=0)
    c.wait_for_vm("teller", lambda vm: vm["state"] == "exited")
    if change == "more memory":
        job["memory"] = 32
        c.keel("apply", declare(**job), yes=True, watch=0)
    elif change == "a failed rehearsal":
        assert refusal(c, "apply", declare(program="starter", args=["exit=2"]), yes=True)[0] == REFUSED
    else:
        file = declare(program="starter", args=["sleep=1500", "abort"], up_after_s=0.2)
        assert refusal(c, "apply", file, yes=True, watch=600)[0] == REFUSED
    vm = c.wait_for_vm("teller", lambda vm: vm["state"] == "exited")
    assert vm["swaps_issued"] == 1


def test_going_back_to_a_finished_job_returns_its_files_and_runs_nothing(c, tmp_path):
    (root := tmp_path / "root").mkdir()
    shutil.copy(BUILD / "guests/starter", root / "app")
    (root / "version").write_text("1")
    options = "--root", root, "--program", "/app"
    c.keel("vm", "create", "vm", *options, "--disk", 32, "--no-wait", "--", "pay=bonus", "exit=0")
    c.wait_for_vm("vm", lambda vm: vm["state"] == "exited")
    (root / "version").write_text("2")
    c.keel("vm", "restart", "vm", *options, "--kind", "worker", "--", "say=hello")
    for _ in range(2):
        c.keel("vm", "restart", "vm", release=1)
        vm = c.wait_for_vm("vm", lambda vm: vm["state"] == "exited")
        assert (vm["program"]["release"], vm["swaps_issued"]) == (1, 1)
    assert exported_file(c, "vm", "/version", tmp_path / "export") == "1"


@pytest.mark.parametrize("has_root", [False, True])
def test_a_retried_rollout_does_not_run_its_finished_job_again(c, declare, tmp_path, has_root):
    (root := tmp_path / "root").mkdir()
    shutil.copy(BUILD / "guests/starter", root / "app")

    def file(payee, other):
        (root / "payee").write_text(payee)
        files = {"root": "root", "program": "/app", "disk": 32, "memory": 64}
        where = files if has_root else {"program": "starter"}
        job = declare(name="job", args=[f"pay={payee}", "exit=0"], run=payee, **where).read_text()
        path = declare(name="other", program="starter", args=[other])
        path.write_text(job + path.read_text())
        return path

    c.keel("apply", file("alice", "say=1"), watch=0)
    for _ in range(2):
        assert refusal(c, "apply", file("bob", "abort"), yes=True, watch=0)[0] == REFUSED
    assert "not run again" in keel(c, "apply", file("bob", "say=2"), "--yes", "--watch", 0).stderr
    vm = c.wait_for_vm("job", lambda vm: vm["state"] == "exited")
    assert (vm["program"]["args"][0], vm["swaps_issued"]) == ("pay=bob", 2)
    assert not has_root or exported_file(c, "job", "/payee", tmp_path / "export") == "bob"
    done = keel(c, "apply", file("carol", "say=2"), "--yes", "--watch", 0)
    assert done.returncode == 0 and "again" not in done.stdout + done.stderr
    c.wait_for_vm("job", lambda vm: vm["swaps_issued"] == 3)


@pytest.mark.parametrize("keys", [{"restart": "on-failure"}, {"restart": "always"}, {"kind": "worker"}, {}],
                         ids=str)
def test_a_worker_runs_again_when_its_rollout_goes_back(c, declare, keys):
    def file(other):
        args = ["handle-term", f"pay={other}", "sleep=600000", "exit=0"]
        return with_other(declare, other, name="busy", args=args, up_after_s=0.1, safe_to_end="on-exit",
                          **keys)

    c.keel("apply", file("say=1"), watch=0)
    assert refusal(c, "apply", file("abort"), yes=True, watch=0)[0] == REFUSED
    c.wait_for_vm("busy", lambda vm: (vm["state"], vm["swaps_issued"]) == ("running", 3))


def with_other(declare, other, **keys):
    first = declare(program="starter", **keys).read_text()
    path = declare(name="other", program="starter", args=[other])
    path.write_text(first + path.read_text())
    return path


def test_an_undeclared_worker_that_a_rollout_has_ended_is_named_as_down(c, declare):
    def file(other, version, **keys):
        return with_other(declare, other, name="busy", args=[f"say={version}"], safe_to_end=None, **keys)

    c.keel("apply", file("say=1", 1), watch=0)
    code, message = refusal(c, "apply", file("abort", 2, kind="worker"), yes=True, watch=0)
    assert code == REFUSED and "`keel vm set busy --kind worker`" in message
    code, message = refusal(c, "apply", file("abort", 2, kind="worker"), yes=True, watch=0, kill=True)
    assert code == 1 and "do not run: busy" in message and "Every VM" not in message
    assert refusal(c, "apply", file("say=1", 1), watch=0)[0] != 0 and c.vm("busy")["state"] == "exited"
    c.keel("apply", file("say=1", 1, kind="worker"), watch=0)
    assert c.send("busy", "count") == "1"


def job(declare, payee, **keys):
    return declare(**{"name": "job", "program": "starter", "args": [f"pay={payee}", "exit=0"],
                      "safe_to_end": None} | keys)


def swaps_when_it_has_exited(c):
    return c.wait_for_vm("job", lambda vm: vm["state"] == "exited")["swaps_issued"]


def test_a_job_for_a_vm_that_was_stopped_after_its_last_is_not_called_done(c, declare):
    c.create_vm("old", kind="worker")
    c.keel("apply", job(declare, "march"), watch=0)
    assert swaps_when_it_has_exited(c) == 1
    c.keel("vm", "stop", "job")
    code, message = refusal(c, "apply", job(declare, "april"), yes=True, watch=0)
    assert (code, "`run`" in message, c.vm("job")["program"]["release"]) == (REFUSED, True, 1)
    for _ in range(2):
        code, message = refusal(c, "apply", job(declare, "april", run="april"), yes=True, watch=0,
                                prune="name=old")
        assert (code, "keel vm start" in message, c.vm("old")["state"]) == (1, True, "running")
    c.call("POST", "/v1/vms/job/start")
    assert swaps_when_it_has_exited(c) == 2
    assert c.keel("apply", job(declare, "april", run="april"), watch=0)["changes"] == []


def test_a_named_run_starts_once_whatever_else_changes(c, declare):
    def apply(payee, **keys):
        result = c.keel("apply", job(declare, payee, **keys), yes=True, watch=0)
        return str(result["changes"]), swaps_when_it_has_exited(c)

    assert apply("may", safe_to_end="on-exit")[1] == 1
    assert refusal(c, "apply", job(declare, "may", kind="job", run="may"), yes=True)[0] == REFUSED
    c.keel("vm", "set", "job", run="may")
    assert apply("may", kind="job", run="may") == (str([{"vms": ["job"], "what": ["declare a job"]}]), 1)
    assert apply("may", kind="job", run="again")[1] == 2
    changes, swaps = apply("may", kind="job", run="again", env={"KEY": "1"})
    assert ("do not run the job again" in changes, swaps) == (True, 2)
    assert apply("may", kind="job", run="may")[1] == 2
    assert apply("may", kind="job", run="may", memory=32)[1] == 2
    assert apply("june", run="june", memory=32)[1] == 3


def test_an_unfinished_job_is_ended_only_by_kill(c, declare):
    def file(release):
        return declare(name="job", program="starter", run=release, up_after_s=0.1,
                       args=["sleep=600000", "exit=0"], env={"RELEASE": release})

    c.keel("apply", file("1"), watch=0)
    code, message = refusal(c, "apply", file("2"), yes=True, watch=0)
    assert (code, "--kill" in message, c.vm("job")["program"]["release"]) == (REFUSED, True, 1)
    with subprocess.Popen([BUILD / "bin/keel", "--profile", c.profile, "apply", file("2"), "--yes", "--kill",
                           "--watch", "600"]) as applying:
        c.wait_for_vm("job", lambda vm: vm["program"]["release"] == 2 and not vm["restarting"])
        applying.kill()
    code, message = refusal(c, "apply", abort=True, yes=True)
    assert (code, "stays unfinished" in message, c.vm("job")["state"]) == (1, True, "running")
    assert c.keel("apply", abort=True, yes=True, kill=True)["returned"] == ["job"]
    assert [c.vm("job")[field] for field in ("state", "labels")] == ["exited", {}]


def test_a_declaration_changes_with_no_restart_and_has_its_default_when_left_out(c, declare):
    c.keel("apply", declare())
    assert c.send("teller", "settle declared paid") == "settled 1"
    for keys in {"kind": "worker", "reconciles": True}, {}:
        c.keel("apply", declare(**keys))
        program = c.vm("teller")["program"]
        assert (program["kind"], program["reconciles"]) == (keys.get("kind"), bool(keys))
    assert c.send("teller", "count") == "settled 1 refused 0"


def test_a_vm_that_a_rollout_only_marked_is_not_blamed_for_an_old_crash(c, declare):
    c.keel("apply", file := declare(program="starter", restart="always"), watch=0)
    c.call("PUT", "/v1/vms/teller/inbox/a/1", b"do abort")
    c.wait_for_vm("teller", lambda vm: vm["program"]["restarts"] and vm["program"]["up"])
    c.keel("vm", "label", "teller", "keel.rollout=1-0-0-0")
    c.keel("apply", file, watch=0)
    assert c.vm("teller")["labels"] == {}


def test_a_restart_that_may_abandon_nothing_leaves_an_open_request_open(c):
    c.create_vm("slow", guest="starter", kind="worker")
    with pytest.raises(TimeoutError):
        c.call("PUT", "/v1/vms/slow/inbox/a/1", b"hang", patience=0.3, timeout=0)
    c.wait_for_vm("slow", lambda vm: vm["open_requests"])
    target = "/v1/vms/slow/restart?spare_requests=true&finish_within_ms=100"
    assert c.api(patience=30).once("POST", target, (BUILD / "guests/settle").read_bytes()).status == 429
    assert (c.vm("slow")["open_requests"], c.send("slow", "count")) == (1, "1")


def test_a_selector_stands_for_a_vms_name_and_labels_outlast_the_lease_store(cluster):
    c = cluster
    for name, labels in (("a", ["app=teller"]), ("b", ["app=teller", "tier=gold"]), ("c", ["app=ledger"])):
        options = [f"--label={label}" for label in labels]
        c.keel("vm", "create", name, *options, program=BUILD / "guests/settle")

    def matching(selector):
        return [vm["name"] for vm in c.keel("vm", "list", selector)["vms"]]
    assert [matching(s) for s in ("app=teller", "app=teller,tier!=gold", "tier=*", "app=*e*r,name!=a")] == [
        ["a", "b"], ["a"], ["b"], ["b", "c"]]

    assert set(c.keel("vm", "stop", "app=teller")["vms"]) == {"a", "b"}
    assert [state for _, state in programs(c).values()] == ["stopped", "stopped", "running"]
    assert c.keel("vm", "send", "app=ledger", "count")["vm"] == "c"
    for command in (["send", "app=teller", "count"], ["delete", "app=teller"], ["start", "app=nothing"]):
        assert refusal(c, "vm", *command)[0] == REFUSED
    assert refusal(c, "vm", "delete", "app!=", yes=True)[0] == USAGE

    c.keel("vm", "label", "app=teller", "zone=east", remove="tier")
    c.dev("delete-records")
    wait_for(lambda: c.call("POST", "/v1/lease-store/rebuild", patience=30).status == 200, "the rebuild")
    assert c.vm("b")["labels"] == {"app": "teller", "zone": "east"}
