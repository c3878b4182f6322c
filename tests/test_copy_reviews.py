"""A copy, or a VM that was recovered by force, goes free only on facts that were confirmed or named."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from https_receiver import Gate, Receiver, reconfigure
from plain_bank import plain_bank
from test_http_outlets import Relay, c, program, receiver, relay  # noqa: F401
from test_restart import REFUSED, keel

FENCE = (1 << 53) - 1


def review(c, vm, *options):  # noqa: F811
    return json.loads(keel(c, "vm", "accept", vm, *options, "--json").stdout)


@pytest.fixture
def copy_of(c, tmp_path):  # noqa: F811
    def make(original, *copies, **options):
        c.keel("vm", "export", original, tmp_path / original)
        for copy in copies:
            c.keel("vm", "import", copy, tmp_path / original, **options)
            c.wait_for_vm(copy, lambda vm: vm["protected"])
    return make


@pytest.fixture
def only_calls(c, receiver):  # noqa: F811
    """The cluster has no outlet for swaps."""
    for host in c.hosts:
        config = c.directory / "servers" / host / "keeld.toml"
        text, removed = re.subn(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text())
        assert removed == 1
        config.write_text(text)
    c.add_settings("")


def test_a_fence_that_failed_keeps_the_copy_held(c, copy_of):  # noqa: F811
    with plain_bank(c) as bank:
        stream = c.create_vm("original")["id"]
        assert c.send("original", "settle k1 paid") == "settled 1"
        copy_of("original", "copy")
        answer = bank.answer
        bank.answer = lambda name, verb, body: (
            (503, {}, {}) if body["generation"] == FENCE else answer(name, verb, body))
        for options in (["--replace"], []):
            assert "has not said" in review(c, "copy", "2-", *options)["message"]
            assert "copy is halted" in keel(c, "vm", "start", "copy").stderr
        bank.answer = answer
        assert not review(c, "copy", "2-", "--replace")["held"]
        assert bank.streams[stream].token[0] == FENCE


def test_a_copy_knows_its_own_mark_after_a_lost_answer(c, copy_of):  # noqa: F811
    with plain_bank(c) as bank:
        c.create_vm("original")
        copy_of("original", "copy", "second")
        assert c.send("original", "settle k1 paid") == "settled 1"
        answer = bank.answer

        def lose_the_marks_answer(name, verb, body):
            given = answer(name, verb, body)
            return (503, {}, {}) if name.endswith(".copied") and body["generation"] == 2 else given
        bank.answer = lose_the_marks_answer
        assert "has not said" in review(c, "copy", "1-1", "--replace")["message"]
        bank.answer = answer
        assert not review(c, "copy", "1-1", "--replace")["held"]
        assert "another copy" in review(c, "second", "1-1", "--replace")["risks"][0]["why"]


def test_a_copy_from_before_the_first_outlet_for_calls_is_held(c, receiver, program, copy_of):  # noqa: F811
    teller = Relay(c, program, "--outlet", "default", receiver=receiver)
    copy_of(teller.name, "copy")
    assert not review(c, "copy")["calls"]
    teller.restart("--outlet", "plain")
    assert teller.call(teller.place()).status == 201
    assert review(c, "copy", "--replace")["reason"] == "cannot_fence"
    c.keel("vm", "delete", teller.name, accept_loss=True)
    report = review(c, "copy", "--replace")
    assert report["held"] and report["calls"]
    assert not review(c, "copy", "--calls")["held"]


def test_an_original_that_was_only_called_can_be_replaced(c, program, copy_of):  # noqa: F811
    callee = Relay(c, program, "--outlet", "default")
    reconfigure(c, f'\n[outlets.ledger]\nkind = "vm"\nvm = "{callee.name}"\n')
    caller = Relay(c, program, "--outlet", "ledger")
    assert "Keel-Error" not in caller.call("/ledger/", body='{"path": "/none"}').headers
    copy_of(callee.name, "heir")
    assert not review(c, "heir", "--replace", "--calls")["held"]

    copy_of(caller.name, "rival")
    refusal = review(c, "rival", "--replace", "--withdrawn", "--calls")
    assert refusal["reason"] == "cannot_fence" and "delete it" in refusal["message"]


@pytest.mark.network_faults
def test_a_deleted_original_runs_until_its_hosts_know(start_cluster, program, tmp_path):  # noqa: F811
    cluster, others = start_cluster(hosts=5, stand_ins=False), ["h3", "h4", "h5"]

    def accept(more=""):
        answer = cluster.call("POST", f"/v1/vms/copy/accept?calls=true{more}", via=others, patience=20)
        return json.loads(answer.body)

    with Receiver(cluster, tmp_path) as bank:
        reconfigure(cluster, bank.table("plain") + '\n[outlets.ledger]\nkind = "vm"\nvm = "ledger"\n')
        teller = Relay(cluster, program, "--outlet", "plain", "--hosts", "h1,h2,h3")
        cluster.keel("vm", "export", teller.name, tmp_path / "export")
        cluster.keel("vm", "import", "copy", tmp_path / "export", hosts=",".join(others))
        cluster.dev("partition", "h1", "h2")
        target = f"/v1/vms/{teller.name}?accept_loss=true"
        assert cluster.call("DELETE", target, via=others, patience=20).status == 200
        cluster.wait_for_vm("copy", lambda vm: vm["protected"], via=others)
        for report in (accept(), accept("&replace=true&withdrawn=true")):
            assert report["held"] and report["original_may_run"]
        cluster.dev("heal")
        wait_for(lambda: not accept()["held"], "the original's hosts to let go of it")


def test_a_second_copy_is_told_of_the_first_without_a_bank(c, only_calls, relay, copy_of):  # noqa: F811
    copy_of(relay.name, "first", "second")
    c.keel("vm", "delete", relay.name)
    with ThreadPoolExecutor() as pool:
        reports = list(pool.map(lambda vm: review(c, vm, "--calls"), ["first", "second"]))
    [held] = [report["name"] for report in reports if report["held"]]
    shown = keel(c, "vm", "accept", held, "--calls")
    assert shown.returncode == REFUSED and "another copy" in shown.stdout
    assert not review(c, held, "--calls", "--beside-original")["held"]


def test_a_copy_replaces_its_original_without_a_bank(c, only_calls, relay, copy_of):  # noqa: F811
    copy_of(relay.name, "heir")
    assert not review(c, "heir", "--replace", "--withdrawn")["original_may_run"]
    assert not review(c, "heir", "--listed", "--calls")["held"]
    assert not review(c, "heir", "--replace", "--withdrawn")["held"]


def recover_from(cluster, vm, survivor):
    lost = [host for host in cluster.hosts if host != survivor]
    cluster.dev("kill", *lost, wipe=True)
    cluster.dev("restart", *cluster.hosts)
    cluster.wait_for_vm(vm, lambda shown: "its holder is silent" in shown["reason"])
    wait_for(lambda: "--plan" in keel(cluster, "vm", "recover", vm).stdout, "a plan")
    return cluster.recover(vm)


def test_a_recovered_vm_lists_the_requests_that_it_had_taken(start_cluster, program, tmp_path):  # noqa: F811
    cluster = start_cluster(hosts=3, stand_ins=False)
    with Receiver(cluster, tmp_path) as bank, ThreadPoolExecutor() as pool:
        teller, gate = Relay(cluster, program, receiver=bank.add_outlets()), Gate()
        place = teller.place(gate)
        pool.submit(teller.call, place)
        wait_for(lambda: place.arrivals, "the call to arrive")
        primary = cluster.wait_until_protected(teller.name)["primary"]
        try:
            recover_from(cluster, teller.name, next(host for host in cluster.hosts if host != primary))
            assert [one["client"] for one in review(cluster, teller.name)["taken_requests"]] == ["east"]
            assert review(cluster, teller.name, "--listed", "--calls")["held"]
        finally:
            gate.open()
            assert not review(cluster, teller.name, "--listed", "--calls", "--with-taken")["held"]


def test_a_recovery_that_loses_the_first_call_holds_the_vm(start_cluster, program, tmp_path):  # noqa: F811
    cluster = start_cluster(hosts=3, stand_ins=False)
    with Receiver(cluster, tmp_path) as bank:
        teller = Relay(cluster, program, "--outlet", "default", receiver=bank.add_outlets())
        primary = cluster.wait_until_protected(teller.name)["primary"]
        survivor = next(host for host in cluster.hosts if host != primary)
        cluster.dev("kill", survivor, only_daemon=True)
        teller.restart("--outlet", "plain")
        assert teller.call(teller.place()).status == 201
        assert recover_from(cluster, teller.name, survivor)["held_for_calls"]


def recover_beside_cut_off_hosts(cluster, vm):
    """h1 and h2 run on."""
    cluster.dev("partition", "h1", "h2")
    away = "|".join(cluster.servers[host]["address"] for host in ("h1", "h2"))
    cluster.profile.write_text(re.sub(f".*({away}).*\n", "", cluster.profile.read_text()))

    def recovered():
        if plan := json.loads(keel(cluster, "vm", "recover", vm, "--json").stdout).get("plan"):
            keel(cluster, "vm", "recover", vm, "--accept-loss", "--plan", plan, "--timeout", 3)
        return cluster.events(kind="claimed", detail="forced")
    wait_for(recovered, "the recovery", 60)


@pytest.mark.network_faults
def test_a_recovery_fences_the_bank_before_it_has_new_replicas(start_cluster):
    cluster = start_cluster(hosts=3, stand_ins=False)
    with plain_bank(cluster) as bank:
        vm = cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
        assert cluster.send("teller", "settle k1 paid") == "settled 1"
        before = bank.streams[vm["id"]].token
        recover_beside_cut_off_hosts(cluster, "teller")
        wait_for(lambda: bank.streams[vm["id"]].token[0] > before[0], "the fence", 10)


@pytest.mark.network_faults
def test_a_recovered_vm_waits_for_hosts_that_may_still_run_it(start_cluster, program, tmp_path):  # noqa: F811
    cluster = start_cluster(hosts=5, stand_ins=False)
    with Receiver(cluster, tmp_path) as bank:
        bank.add_outlets()
        vm = Relay(cluster, program, "--outlet", "plain", "--hosts", "h1,h2,h3").name
        recover_beside_cut_off_hosts(cluster, vm)
        cluster.wait_for_vm(vm, lambda shown: shown["protected"] and shown["held_for_calls"], via=["h3"])
        report = review(cluster, vm, "--calls")
        assert report["held"] and report["given_up_hosts"] == ["h1", "h2"]
        cluster.dev("heal")
        wait_for(lambda: not review(cluster, vm, "--calls")["held"], "h1 and h2 to let go of it")
