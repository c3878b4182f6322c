"""keel trace and keel top."""

import base64
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUILD
from harness.cluster import run, wait_for
from harness.teller import Teller
from test_backup_choices import lose_lease_store
from test_copy_reviews import recover_from
from test_gateway import Web, program  # noqa: F401


def trace(cluster, number, client="east", vm="teller"):
    return cluster.keel("trace", vm, client, number)


def send(cluster, number, body, **options):
    return cluster.call("PUT", f"/v1/vms/teller/inbox/east/{number}", body.encode(), **options).body.decode()


def swaps_of(found):
    return [swap for seen in found["sightings"] for swap in seen["swaps"]]


def test_a_trace_follows_an_instruction_without_running_it(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    assert trace(cluster, 1)["state"] == "unknown"
    began = time.time_ns()
    assert send(cluster, 1, "settle acct paid") == "settled 1"
    ended = time.time_ns()
    refusal = send(cluster, 2, "settle acct again")

    assert trace(cluster, 3)["state"] == "not_run"
    found = trace(cluster, 1)
    assert (found["state"], found["reply"], found["owner"]) == ("replied", "settled 1", "operator:operator")
    [seen], [swap] = found["sightings"], swaps_of(found)
    assert (swap["key"], swap["number"], swap["swapped"], swap["alone"]) == ("acct", 1, True, True)
    times = [began, seen["arrived_ns"], seen["taken"]["time_ns"], swap["issued"]["time_ns"],
             swap["issued"]["committed_ns"], swap["answered_ns"], seen["replied"]["committed_ns"], ended]
    assert times == sorted(times)
    assert (trace(cluster, 2)["reply"], swaps_of(trace(cluster, 2))[0]["swapped"]) == (refusal, False)
    assert "the service applied swap 1" in run(BUILD / "bin/keel", "--profile", cluster.profile, "trace",
                                               "teller", "east", 1)

    cluster.keel("vm", "move", "teller", to="h2")
    assert [seen["host"] for seen in trace(cluster, 1)["sightings"]] == ["h1"]
    cluster.dev("kill", "h1", "bank")
    with pytest.raises(TimeoutError):
        send(cluster, 3, "settle late paid", via=["h2"], patience=0.3, timeout=0)
    wait_for(lambda: trace(cluster, 3)["state"] == "taken", "the guest to take it")
    assert [swap["swapped"] for swap in swaps_of(trace(cluster, 3))] == [None]
    found = trace(cluster, 1)
    assert (found["reply"], found["sightings"], found["silent_hosts"]) == ("settled 1", [], ["h1"])
    cluster.dev("restart", "h1", "bank")
    assert send(cluster, 3, "settle late paid") == "settled 3"
    assert cluster.send("teller", "count") == "settled 2 refused 1"


def test_a_trace_does_not_say_that_a_keyed_request_has_not_run(steady_cluster, program):  # noqa: F811
    c, web = steady_cluster, Web(steady_cluster, program)
    first, _ = [web.ask(headers={"Idempotency-Key": "invoice-7"}) for _ in range(2)]
    seen = dict(line.split(": ", 1) for line in first.json()["head"].split("\r\n")[1:])
    client, number = seen["Keel-Client"], int(seen["Keel-Number"])
    assert trace(c, number, client, web.name)["state"] == "replied"
    assert trace(c, number + 1, client, web.name)["state"] == "unknown"  # The repeat's.
    said = run(BUILD / "bin/keel", "--profile", c.profile, "trace", web.name, "invoice-7", 1)
    assert "unknown: it may have run" in said and "Idempotency-Key" in said


def test_nor_one_that_an_original_or_a_namesake_may_have_run(cluster, tmp_path):
    cluster.create_vm("teller")
    send(cluster, 1, "count")
    cluster.keel("vm", "export", "teller", tmp_path / "export")
    send(cluster, 2, "count")
    cluster.keel("vm", "import", "copy", tmp_path / "export")
    assert [trace(cluster, number, vm="copy")["state"] for number in (1, 2)] == ["replied", "unknown"]
    cluster.keel("vm", "delete", "teller", accept_loss=True)
    cluster.create_vm("teller")
    cluster.keel("vm", "send", "teller", "count", "--client", "east")
    assert "earlier VM" in trace(cluster, 2)["doubt"]


def test_nor_one_that_a_forced_recovery_may_have_lost(start_cluster):
    c = start_cluster(hosts=3, stand_ins=False)
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    send(c, 1, "count")
    c.wait_until_protected("teller")
    recover_from(c, "teller", "h3")
    assert "by force" in trace(c, 2)["doubt"]

    c.wait_until_protected("teller")
    lose_lease_store(c)
    c.wait_until_protected("teller")
    assert "by force" in trace(c, 2)["doubt"]


def test_swaps_are_tied_to_the_right_instruction_when_many_are_open(cluster):
    cluster.create_vm("teller")
    cluster.bank("behave", reply_ms=[20, 20])
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda number: send(cluster, number, f"settle key{number} paid"), range(1, 101)))
    applied = [one for one in cluster.audit() if one["kind"] == "applied"]
    numbers = {base64.b64decode(one["key"]).decode(): one["number"] for one in applied}
    swaps = [swaps_of(cluster.get(f"/v1/vms/teller/inbox/east/{n}/trace")) for n in range(1, 101)]
    assert [[(swap["key"], swap["number"]) for swap in each] for each in swaps] == [
        [(f"key{n}", numbers[f"key{n}"])] for n in range(1, 101)]
    assert not all(swap["alone"] for [swap] in swaps)


def test_top_ranks_vms_by_what_they_really_use(cluster):
    for name in ("idle", "teller"):
        cluster.create_vm(name)
    cluster.keel("vm", "create", "spinner", "--program", BUILD / "guests/starter", "--up-after", 0,
                 "--", "spin")
    cluster.bank("behave", reply_ms=[30, 30])

    def usage():
        return {vm["name"]: vm["usage"] for vm in cluster.keel("top")["vms"]}
    with Teller(cluster, "teller", per_s=1000):
        wait_for(lambda: usage()["teller"]["requests_per_s"] and usage()["spinner"]["cpu_share"], "a window")
        now = usage()
        assert cluster.keel("top", rows=1)["vms"][0]["name"] == "teller"
        assert cluster.keel("top", sort="cpu")["vms"][0]["name"] == "spinner"
    teller = now["teller"]
    assert 30 <= teller["mean_wait_ms"] <= teller["longest_wait_ms"]
    assert teller["requests_per_s"] <= 1000 / 30 + 1  # It sends one at a time.
    assert teller["bytes_per_s"] > 0 == now["idle"]["requests_per_s"]
    wait_for(lambda: usage()["teller"]["requests_per_s"] == 0, "the rate to fall")


def test_a_trace_keeps_its_swaps_when_the_primary_crashes(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    assert send(cluster, 1, "settle acct paid") == "settled 1"
    send(cluster, 2, "settle acct again")
    cluster.dev("reboot", "h1")
    assert send(cluster, 3, "count") == "settled 1 refused 1"
    kept = [[(swap["number"], swap["key"], swap["swapped"]) for swap in trace(cluster, number)["swaps"]]
            for number in (1, 2, 3)]
    assert kept == [[(1, "acct", True)], [(2, "acct", False)], []]
    assert 'applied: the key "acct"' in run(BUILD / "bin/keel", "--profile", cluster.profile, "trace",
                                            "teller", "east", 1)
    cluster.keel("vm", "forget", "teller", "east")
    send(cluster, 4, "settle other paid")
    assert [[swap["key"] for swap in trace(cluster, number)["swaps"]] for number in (1, 4)] == [[], ["other"]]
    assert trace(cluster, 1)["state"] == "too_old"
