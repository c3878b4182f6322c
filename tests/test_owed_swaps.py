"""The owed list: what a service was owed at its end, who sees that, and what waits for it."""

import base64
import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from declarations import BETWEEN_REQUESTS
from harness import wait_for
from test_languages import GO, SOURCES, output
from test_restart import REFUSED, STARTER, keel, start, started
from test_waiting_work import stalled_bank
from upgrade.test_rolling import exported_file

CLAIMANT = STARTER.with_name("claimant")


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture(scope="module")
def debtor(tmp_path_factory):
    path = tmp_path_factory.mktemp("debtor") / "debtor"
    output(GO, "build", "-o", path, SOURCES / "debtor.go")
    return path


def owed(c, vm):
    """Without the outcomes that ended programs had read."""
    listing = c.keel("vm", "swaps", vm)
    return listing | {"swaps": [swap for swap in listing["swaps"] if swap["program"] != "read"]}


def acknowledge(c, vm):
    return c.keel("vm", "swaps", vm, acknowledge=owed(c, vm)["through"])


def keys_at_bank(c, vm):
    """Once the bank has all that the VM has issued."""
    now = c.wait_for_vm(vm, lambda now: now["swaps_answered"] == now["swaps_issued"])
    return [base64.b64decode(entry["key"]).decode() for entry in c.audit()
            if entry["kind"] == "applied" and entry["stream"] == now["streams"][0]["stream"]]


def check_books(c, vm, tmp_path, number_in):
    """Every swap at the bank is in /ledger or on the owed list, and the bank has all that those have.

    If an ended program is owed any, it is owed all. Gives the numbers that the list names.
    """
    keys = keys_at_bank(c, vm)
    lines = exported_file(c, vm, "/ledger", tmp_path / "export").split()
    booked = set(map(int, lines))
    assert len(booked) == len(lines)
    entries = owed(c, vm)["swaps"]
    listed = {swap["key"]: swap["number"] for swap in entries if "unlisted" not in swap}
    counted = sum(swap.get("unlisted", 0) for swap in entries)
    at_bank = [listed.get(key) or number_in(key) for key in keys]
    missing = set(at_bank) - booked - set(listed.values())
    assert len(missing) <= counted
    assert sorted(booked | set(listed.values()) | missing) == sorted(at_bank)
    if any(swap["program"] == "ended" for swap in entries):
        assert len(listed) + counted == len(at_bank)
    return set(listed.values())


def refusal(c, vm, *options, program):
    """Gives the reason."""
    done = keel(c, "--json", "vm", "restart", vm, "--program", program, "--up-after", 0, *options)
    assert done.returncode != 0
    return json.loads(done.stdout)["reason"]


def ask(c, vm, path):
    reply = keel(c, "vm", "send", vm, "", "--path", path)
    assert reply.returncode == 0, reply.stderr
    return reply.stdout.replace("\r\n", "\n").partition("\n\n")[2].strip()


def start_owing(c, vm, debtor, count, *options):
    """It has posted so many swaps, and reads no outcome."""
    started(c, "create", vm, "--http", 8080, *options, program=debtor)
    ask(c, vm, f"/post?{count}")
    c.wait_for_vm(vm, lambda now: now["swaps_answered"] == count)


def summary(listing):
    return [(swap["program"], swap["number"], swap["outcome"], swap["value"]) for swap in listing["swaps"]]


@pytest.mark.parametrize("declared, why, stopped", [
    ((), "nothing says when it is safe to end", "undeclared"),
    (BETWEEN_REQUESTS, "number 1 at default, 2 at default", "needs_start")], ids=["undeclared", "declared"])
def test_a_restart_is_refused_until_the_running_programs_swaps_are_acknowledged(
        c, debtor, declared, why, stopped):
    """The declaration is false of it, and Keel can see that."""
    start_owing(c, "running", debtor, 2, *declared)
    refused = start(c, "restart", "running", "--up-after", 0, program=debtor)
    assert refused.returncode != 0 and why in refused.stderr
    seen = owed(c, "running")
    assert summary(seen) == [("present", 1, "made", "v1"), ("present", 2, "made", "v2")]

    # An acknowledgement covers nothing that came after the list was shown.
    assert ask(c, "running", "/post?1") == "3"
    left = c.keel("vm", "swaps", "running", acknowledge=seen["through"])
    assert [swap["number"] for swap in left["swaps"]] == [3]
    assert keel(c, "vm", "swaps", "running", "--acknowledge", left["through"] + 1).returncode != 0
    c.keel("vm", "move", "running")
    c.keel("vm", "stop", "running")
    assert refusal(c, "running", program=debtor) == stopped
    assert [swap["number"] for swap in owed(c, "running")["swaps"]] == [3]

    c.keel("vm", "start", "running")
    acknowledge(c, "running")
    started(c, "restart", "running", program=debtor)
    assert ask(c, "running", "/post?1") == "1"
    # Nor does a late repeat of it cover the next program's.
    again = c.keel("vm", "swaps", "running", acknowledge=left["through"])
    assert [swap["number"] for swap in again["swaps"]] == [1]


def test_a_successor_waits_for_the_operator_through_a_failover(cluster, debtor):
    c = cluster
    start_owing(c, "vm", debtor, 1)
    with stalled_bank(c):
        ask(c, "vm", "/post?1")
        assert refusal(c, "vm", "--finish-within", 0, "--env", "V=2", program=debtor) == "held"
        assert summary(owed(c, "vm")) == [("ended", 1, "made", "v1"), ("ended", 2, "open", "v2")]
        primary = c.wait_for_vm("vm", lambda now: now["protected"])["primary"]
        c.dev("kill", primary)
    vm = c.wait_for_vm("vm", lambda now: now["held"] and now["primary"] != primary)
    assert (vm["state"], vm["owed_swaps"], vm["program"]["up"]) == ("stopped", 2, False)
    wait_for(lambda: owed(c, "vm")["swaps"][1]["outcome"] == "made", "the open swap's outcome")
    assert "keel vm swaps" in keel(c, "status").stdout
    assert c.metric(vm["primary"], "keel_vms_owed") == 1
    assert keel(c, "vm", "start", "vm").returncode == REFUSED
    c.dev("restart", primary)

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(ask, c, "vm", "/post?0")
        c.wait_for_vm("vm", lambda now: now["open_requests"] == 1 and now["protected"])
        # Another restart does not get round it.
        assert refusal(c, "vm", "--env", "V=3", program=debtor) == "held"
        assert keel(c, "vm", "logs", "vm").stdout.count("listening") == 1
        assert acknowledge(c, "vm") == {"vm": "vm", "swaps": [], "through": 2, "held": False}
        assert waiting.result() == "0"
    assert c.vm("vm")["program"]["env"] == {"V": "3"}
    assert c.metric(c.vm("vm")["primary"], "keel_vms_owed") == 0


@pytest.mark.parametrize("end", ["crash", "exit"])
def test_a_policy_starts_the_next_program_which_can_settle_the_list(c, debtor, end):
    start_owing(c, end, debtor, 2, "--restart", "always", "--reconciles")
    keel(c, "vm", "send", end, "", "--path", f"/{end}")
    lines = ask(c, end, "/outlet?owed").splitlines()
    assert [line.split("&key=")[0] for line in lines] == [
        f"id={n}&outlet=default&number={n}&outcome=made" for n in (1, 2)]
    assert any(end == problem["vm"] and "keel vm swaps" in problem["reason"]
               for problem in c.keel("status")["problems"])

    # What a crash has left holds up no later restart of a release that reconciles.
    started(c, "restart", end, program=debtor)
    assert c.vm(end)["owed_swaps"] == 2
    ask(c, end, "/outlet?acknowledge=1")
    c.wait_for_vm(end, lambda now: now["owed_swaps"] == 1)
    assert summary(owed(c, end)) == [("ended", 2, "made", "v2")]
    assert len(ask(c, end, "/outlet?owed").splitlines()) == 1


def test_a_program_that_reconciles_is_neither_refused_nor_held(c, debtor):
    start_owing(c, "careful", debtor, 1)
    c.keel("vm", "set", "careful", "--reconciles")
    assert ask(c, "careful", "/post?0") == "1"
    started(c, "restart", "careful", program=debtor)
    assert ask(c, "careful", "/post?0") == "0"
    assert summary(owed(c, "careful")) == [("ended", 1, "made", "v1")]


@pytest.mark.parametrize("state", ["running", "stopped", "crashed"])
def test_a_delete_does_not_drop_what_is_owed(c, debtor, state):
    vm = f"doomed-{state}"
    start_owing(c, vm, debtor, 1, "--reconciles")
    if state == "stopped":
        c.keel("vm", "stop", vm)
    elif state == "crashed":
        keel(c, "vm", "send", vm, "", "--path", "/crash")
    refused = keel(c, "vm", "delete", vm)
    assert refused.returncode == REFUSED and "keel vm swaps" in refused.stderr
    acknowledge(c, vm)
    c.keel("vm", "delete", vm)


def test_the_list_keeps_the_newest_entries_and_counts_the_rest(c, debtor):
    start_owing(c, "many", debtor, 1100, "--restart", "always", "--memory", 128, "--reconciles")
    keel(c, "vm", "send", "many", "", "--path", "/crash")
    ask(c, "many", "/post?10")
    keel(c, "vm", "send", "many", "", "--path", "/crash")
    c.wait_for_vm("many", lambda now: now["owed_swaps"] == 1110)
    rest, *listed = owed(c, "many")["swaps"]
    assert rest["unlisted"] == 1110 - 1024
    assert [swap["number"] for swap in listed] == [*range(87, 1101), *range(1, 11)]


def test_the_list_shows_no_secret_and_goes_with_an_export(c, debtor, tmp_path):
    (tmp_path / "secret").write_text("hunter2")
    start_owing(c, "secretive", debtor, 1, "--secret", f"PREFIX={tmp_path}/secret", "--reconciles")
    keel(c, "vm", "send", "secretive", "", "--path", "/crash")
    for release in (2, 3, 4):
        started(c, "restart", "secretive", "--unset-env", "PREFIX", "--env", f"V={release}", program=debtor)
    c.keel("vm", "export", "secretive", tmp_path / "export")
    keel(c, "vm", "import", "copy", tmp_path / "export")
    for vm in ("secretive", "copy"):
        swap, = owed(c, vm)["swaps"]
        assert swap["key"].startswith("*******") and b"hunter2" not in base64.b64decode(swap["key_base64"])


@pytest.mark.parametrize("left_open", [1, 1024])
def test_a_program_without_a_port_gets_no_earlier_ones_outcomes(c, left_open):
    vm = f"claimant{left_open}"
    started(c, "create", vm, "--run", "first", "--up-after", 0, "--", left_open, program=CLAIMANT)
    c.wait_for_vm(vm, lambda now: now["owed_swaps"])
    acknowledge(c, vm)
    started(c, "restart", vm, "--run", "second", "--up-after", 0, "--", program=CLAIMANT)
    console = f"/v1/vms/{vm}/console"
    printed = wait_for(lambda: re.search(rb"(\S+) (made|refused)\n", c.call("GET", console).body), "its line")
    assert printed.groups() == (b"own", b"refused")
