"""Once declared, an ordinary service under load is restarted and rolled out, and books all that it paid."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier, swapped
from declarations import ON_EXIT
from harness import wait_for
from https_receiver import Gate, Receiver, response
from test_apply import write_vms
from test_languages import GO, SOURCES, output
from test_owed_swaps import owed
from test_restart import REFUSED, keel, repeating


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("sweeper")
    output(GO, "build", "-o", folder / "cashier", SOURCES / "sweeper.go")
    return folder


def answer_slowly(_request):
    time.sleep(random.uniform(0.02, 0.06))
    return response()


@pytest.mark.parametrize("safe_to_end", ["on-exit", "between-requests"])
@pytest.mark.parametrize("outlet", ["default", "keyed"])
def test_a_service_with_retries_and_health_checks(steady_cluster, root, tmp_path, outlet, safe_to_end):
    """The one that is safe to end on its exit also has a background thread."""
    c, sweeps = steady_cluster, safe_to_end == "on-exit"
    env = {"OUTLET": "" if outlet == "default" else outlet, "ONLY_ON_REQUEST": "" if sweeps else "1"}
    c.bank("behave", reply_ms=[20, 60])

    def ask(thread, turn):
        path = f"/pay?p{thread}-{turn}" if thread else "/health"
        assert c.call("PUT", f"/v1/vms/till/inbox/c{thread}/{turn}?path={path}", timeout=120).status == 200

    def roll_out(**declared):
        file = write_vms(tmp_path, name="till", root=str(root), program="/cashier", disk=64, memory=128,
                         http=8080, outlets=[outlet], env=env | {"V": "2"}, health="/health", **declared)
        return keel(c, "apply", file, "--yes", "--watch=1")

    def await_payments():
        till.ask("/drop")
        before = till.console().count("booked sweep")
        wait_for(lambda: not sweeps or till.console().count("booked sweep") > before, "a sweep")

    with Receiver(c, tmp_path) as receiver:
        receiver.add_outlets().scripts["/v1/credit"] = [answer_slowly] * 10**5
        till = Cashier(c).create(root, "--outlet", outlet, *(f"--env={name}={env[name]}" for name in env))
        with repeating(ask, 4):
            await_payments()
            for refused in (till.restart(), roll_out()):
                assert refused.returncode == REFUSED and "between-requests" in refused.stderr
            assert not c.events(kind="restarted")
            c.keel("vm", "set", "till", safe_to_end=safe_to_end)
            for replace in (till.restart, lambda: roll_out(safe_to_end=safe_to_end)):
                await_payments()
                done = replace()
                assert done.returncode == 0, done.stderr
        paid = swapped(c) + [seen.body.decode() for seen in receiver.arrivals["/v1/credit"]]
        wait_for(lambda: set(paid) <= set(till.booked()), "all payments to be booked")
        assert len(set(paid)) == len(paid)
        assert [swap for swap in owed(c, "till")["swaps"] if swap["program"] == "ended"] == []


def test_a_restart_waits_for_the_keyed_retry_of_a_dropped_response(steady_cluster, root, tmp_path):
    gate = Gate()
    with Receiver(steady_cluster, tmp_path) as receiver, ThreadPoolExecutor() as pool:
        receiver.add_outlets().scripts["/v1/credit"] = [
            lambda request: gate(request) if request.body == b"late" else response()] * 1000
        till = Cashier(steady_cluster).create(root, "--outlet", "keyed", "--env", "OUTLET=keyed", *ON_EXIT)
        till.ask("/later?late")
        wait_for(lambda: "tries late again" in till.console(), "a timeout")
        till.ask("/drop")
        restart = pool.submit(till.restart, "--up-after", 0)
        till.wait(lambda vm: vm["restarting"] in ("finishing", "stopping"))
        gate.open()
        assert restart.result().returncode == 0 and "late" in till.booked()
