"""Calls to HTTPS services while hosts fail, stop and lose their disks."""

import itertools
import json
import os
import re
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from harness.https_bank import HttpsBank
from https_receiver import Gate, Receiver, reconfigure
from test_files import fail_over
from test_gateway import ask
from test_http_outlets import Relay, program  # noqa: F401
from test_restart import REFUSED, keel


def freeze_primary(cluster, vm):
    primary = cluster.wait_until_protected(vm)["primary"]
    cluster.dev("pause", primary)
    cluster.wait_for_vm(vm, lambda now: now["state"] == "running" and now["primary"] != primary,
                        via=[host for host in cluster.hosts if host != primary])
    cluster.dev("resume", primary)


def test_each_payment_is_made_once_or_listed_in_doubt(cluster, program, tmp_path):  # noqa: F811
    with HttpsBank.start(tmp_path / "keyed") as keyed, HttpsBank.start(tmp_path / "plain", False) as plain:
        for bank in (keyed, plain):
            bank.set(delay_ms=20)
        reconfigure(cluster, keyed.outlet("keyed") + plain.outlet("plain"))
        relay = Relay(cluster, program)
        told = {"keyed": {}, "plain": {}}
        numbers, stop = itertools.count(), threading.Event()

        def keep_paying(outlet):
            while not stop.is_set():
                reference = f"r{next(numbers)}"
                body = json.dumps({"reference": reference, "to": "alice", "amount": 1})
                told[outlet][reference] = relay.call(f"/{outlet}/payments", body=body).verdict

        def await_payments():
            goal = len(told["keyed"]) + 30
            wait_for(lambda: len(told["keyed"]) >= goal, "more payments", 90)

        with ThreadPoolExecutor(16) as pool:
            payers = pool.map(keep_paying, [*told] * 8)
            try:
                for fault in (fail_over, freeze_primary) * 2:
                    await_payments()
                    fault(cluster, relay.name)
                await_payments()
            finally:
                stop.set()
            list(payers)

        assert set(told["keyed"].values()) == {(201,)} and keyed.paid() == dict.fromkeys(told["keyed"], 1)
        in_doubt = {json.loads(call["body"])["reference"] for call in relay.calls()}
        paid = dict.fromkeys(plain.paid(), (201,))
        assert told["plain"] == paid | dict.fromkeys(in_doubt, (504, "in-doubt"))
        assert set(Counter(bytes(body) for _, body in plain.arrivals()).values()) == {1}


def test_a_daemon_that_is_asked_to_stop_passes_on_its_calls_first(cluster, program, tmp_path):  # noqa: F811
    with Receiver(cluster, tmp_path) as receiver, ThreadPoolExecutor() as pool:
        relay, gate = Relay(cluster, program, receiver=receiver.add_outlets()), Gate()
        cluster.wait_until_protected(relay.name)
        place = relay.place(gate)
        waiting = pool.submit(relay.call, place)
        wait_for(lambda: place.arrivals, "the call to arrive")
        [old] = relay.calls()[0]["senders"]
        os.kill(cluster.server(old)["pid"], signal.SIGTERM)
        cluster.wait_for_vm(relay.name, lambda vm: vm["state"] == "running" and vm["primary"] != old)
        assert ask(cluster, cluster.ip(old), "/readyz", method="GET", via=old).status == 503
        gate.open()
        assert waiting.result().verdict == (201,)
        wait_for(lambda: cluster.server(old)["state"] == "exited", "the daemon to exit")
        cluster.dev("restart", old)


def test_a_daemon_that_is_asked_to_stop_gives_a_call_its_full_time(cluster, program, tmp_path):  # noqa: F811
    with Receiver(cluster, tmp_path) as receiver:
        relay, gate = Relay(cluster, program, receiver=receiver.add_outlets()), Gate()
        cluster.wait_until_protected(relay.name)
        relay.call_and_leave(relay.place(gate), keep=True)
        [old] = relay.calls()[0]["senders"]
        pid, asked = cluster.server(old)["pid"], time.monotonic()
        os.kill(pid, signal.SIGTERM)
        wait_for(lambda: cluster.server(old)["state"] == "exited", "the daemon to exit", 120)
        waited = time.monotonic() - asked
        gate.open()
        cluster.dev("restart", old)
        assert waited >= 20


def test_a_vm_is_held_after_a_forced_recovery(start_cluster, program, tmp_path):  # noqa: F811
    c = start_cluster(hosts=3, stand_ins=False)
    with Receiver(c, tmp_path) as receiver:
        relay = Relay(c, program, receiver=receiver.add_outlets())
        primary = c.wait_until_protected(relay.name)["primary"]
        lost = [primary, next(host for host in c.hosts if host != primary)]
        c.dev("kill", *lost, wipe=True)
        c.dev("restart", *lost)
        c.wait_for_vm(relay.name, lambda vm: "its holder is silent" in vm["reason"])
        wait_for(lambda: "--plan" in keel(c, "vm", "recover", relay.name).stdout, "a plan")
        assert c.recover(relay.name)["held_for_calls"]
        assert keel(c, "vm", "start", relay.name).returncode == REFUSED
        shown = keel(c, "vm", "accept", relay.name)
        assert shown.returncode == REFUSED and f"keel vm accept {relay.name} --calls" in shown.stdout
        c.keel("vm", "accept", relay.name, calls=True)
        assert relay.call(relay.place()).status == 201


def test_a_cluster_with_only_http_outlets_survives_a_power_cut(cluster, program, tmp_path):  # noqa: F811
    with Receiver(cluster, tmp_path) as receiver:
        relay = Relay(cluster, program, receiver=receiver.add_outlets())
        cluster.wait_until_protected(relay.name)
        for host in cluster.hosts:
            config = cluster.directory / "servers" / host / "keeld.toml"
            text, removed = re.subn(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text())
            assert removed == 1
            config.write_text(text)
        cluster.dev("reboot", *cluster.hosts)
        assert relay.call(relay.place()).status == 201


def test_a_power_cut_waits_for_no_bank_that_the_vm_never_had(cluster, program, tmp_path):  # noqa: F811
    with Receiver(cluster, tmp_path) as receiver:
        relay = Relay(cluster, program, receiver=receiver.add_outlets())
        cluster.wait_until_protected(relay.name)
        cluster.dev("kill", "bank", only_daemon=True)
        cluster.dev("reboot", *cluster.hosts)
        cluster.wait_until_protected(relay.name, timeout=30)
        assert relay.call(relay.place()).status == 201
