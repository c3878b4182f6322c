"""keel apply with one VM for each member bank: many tables, hostnames and a plan that may not fit."""

import json
import re
import signal
import subprocess

from harness import BUILD
from harness.cluster import wait_for
from test_apply import INTERRUPTED, REFUSED, USAGE, c, changes, declare, programs, refusal  # noqa: F401
from test_gateway import ask, program  # noqa: F401
from test_restart import keel


def test_each_vm_of_a_group_gets_its_own_hostname(c, declare, program):  # noqa: F811
    keys = {"name": "bank", "count": 3, "program": str(program), "memory": 64, "http": 8080}
    code, message = refusal(c, "apply", declare(**keys, expose="pay.example"))
    assert (code, "needs {name}" in message) == (USAGE, True)

    file = declare(**keys, expose="{name}.pay.example")
    [group] = c.keel("apply", file, watch=0)["changes"]
    assert "expose {name}.pay.example" in group["what"]
    assert c.keel("apply", file, watch=0)["changes"] == []
    for vm in programs(c):
        wait_for(lambda: ask(c, f"{vm}.pay.example", f"/?tag={vm}").status == 200, f"the hostname of {vm}")
    for vm in ("bank-1", "bank-2", "bank-3"):
        assert ask(c, f"{vm}.pay.example", "/runs").json() == {vm: 1}


def test_a_guest_knows_its_vms_name_and_no_file_can_change_it(c, declare):  # noqa: F811
    file = declare(count=2, program="tenant")
    c.keel("apply", file, watch=0)
    assert [c.send(vm, "get KEEL_VM") for vm in programs(c)] == ["teller-1", "teller-2"]
    assert c.keel("apply", file, watch=0)["changes"] == []
    assert refusal(c, "apply", declare(count=2, program="tenant", env={"KEEL_VM": "other"}))[0] == USAGE


def test_a_batch_spans_tables_once_their_program_has_been_tried(c, declare, tmp_path):  # noqa: F811
    def roll_out(tables):
        text = "".join(declare(name=name, count=count, program=file).read_text()
                       for name, count, file in tables)
        (tmp_path / "all.toml").write_text(text)
        done = keel(c, "apply", tmp_path / "all.toml", "--yes", "--batch", 3, "--watch", 0)
        assert done.returncode == 0, done.stderr
        return [int(count) for count in re.findall(r"(\d+) of \d+ VMs have their new program", done.stderr)]

    tables = [*((name, None) for name in "abcde"), ("f", 3)]
    roll_out([*((name, count, "settle") for name, count in tables), ("g", None, "settle2")])
    batches_end_at = roll_out([*((name, count, "settle2") for name, count in tables), ("g", None, "settle")])
    # a alone; b, c and d; e and the first of f; the rest of f; and g, whose program is another.
    assert batches_end_at == [1, 4, 6, 8, 9]


def test_a_plan_that_does_not_fit_changes_nothing(c, declare):  # noqa: F811
    c.keel("apply", declare(count=2, disk="1G"), watch=0)
    before = changes(c)
    file = declare(count=20_000, memory=32, disk="1G", labels={"new": "yes"})
    code, message = refusal(c, "apply", file, plan=True)
    assert code == REFUSED and re.search(r"only \d+ of the 19998 new VMs would fit", message), message
    assert changes(c) == before

    assert refusal(c, "apply", file, yes=True)[0] == REFUSED
    assert [(vm["labels"], vm["memory_mib"]) for vm in c.keel("vm", "list")["vms"]] == [({}, 16)] * 2


def test_a_bad_question_about_room_is_refused(c):  # noqa: F811
    for question in ({}, [1], [{}], [{"count": -1}], [{"count": 1, "vm": "a"}],
                     [{"count": 1, "memory_mib": "1"}], [{"count": 1, "prefer_site": 1}]):
        assert c.call("POST", "/v1/room", json.dumps(question).encode()).status == 400, question
    assert c.call("POST", "/v1/room", b'[{"count": 100000}, {"count": 1}]').status == 413


def test_an_interrupted_rollout_says_so_and_shows_in_the_status(c, declare):  # noqa: F811
    c.keel("apply", declare(count=3), watch=0)
    file = declare(count=3, program="settle2")
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", file, "--yes", "--watch", "600"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as applying:
        wait_for(lambda: programs(c)["teller-1"][0] == "settle2", "the first VM's new program")
        applying.send_signal(signal.SIGINT)
        told = applying.stderr.read()
    assert applying.returncode == INTERRUPTED
    assert "no others begin" in told and "the cluster goes on" not in told

    assert c.keel("status")["rollouts"] == [{"vms": list(programs(c)), "going_back": False}]
    assert re.search(r"rollout +UNFINISHED: teller-1", keel(c, "status").stdout)
    c.keel("apply", file, yes=True, watch=0)
    assert c.keel("status")["rollouts"] == []
