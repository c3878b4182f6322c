"""Each program of guests/treasury is ended in ways drawn at random, under load and while hosts fail.

The record of what clients and the operator were told is then checked against the banks' books.
`--fault-seconds 100` makes a test go on for that long, and so try more ways, and `--fault-seed`
chooses the ends and the faults.
"""

import itertools
import json
import random
import time
from collections import Counter
from dataclasses import dataclass, field

import pytest

from harness import wait_for
from https_receiver import reconfigure
from test_restart import REFUSED, keel, repeating
from treasury import HALF, KINDS, WHOLE, OrdersBank, Payer, books

GENTLE = ["restart", "back", "secret", "grow", "stopped", "bad release"]
ROUGH = ["finish within", "kill", "exit", "abandon"]
PAUSES_MS = [0, 0, 20, 20, 100, 100, 400, 1500]


@dataclass
class Request:
    transfer: str
    began: float
    ended: float
    answer: tuple[int, bytes]
    repeated: tuple[int, bytes]

    @property
    def is_done(self):
        return self.answer[0] == 200 and self.answer[1].endswith(b"done\n")

    @property
    def is_accepted(self):
        return self.answer[1].startswith(b"HTTP/1.1 202")


@dataclass
class Record:
    requests: list[Request] = field(default_factory=list)
    owed: list[tuple[str, str, str]] = field(default_factory=list)  # The transfer, the leg and the outcome.
    in_doubt: set[str] = field(default_factory=set)
    rough: list[tuple[float, float]] = field(default_factory=list)
    abandoning: list[tuple[float, float]] = field(default_factory=list)  # These excuse no other failure.
    ends: Counter = field(default_factory=Counter)


def broken_promises(record, legs):
    told = {transfer for transfer, _, _ in record.owed} | record.in_doubt

    def met_a_rough_end(request):
        times = record.rough + (record.abandoning if b'"abandoned"' in request.answer[1] else [])
        return any(began <= request.ended and request.began <= ended for began, ended in times)
    broken = {
        "a leg was made twice": [name for name, made in legs.items() if max(made.values()) > 1],
        "a credit has no debit": [name for name, made in legs.items() if "debit" not in made],
        "nobody was told of half a transfer": [name for name, made in legs.items()
                                               if made == HALF and name not in told],
        "a client was told of a transfer that was not made": [
            each for each in record.requests if each.is_done and legs.get(each.transfer) != WHOLE],
        "a request failed although nothing was forced": [
            request for request in record.requests
            if not (request.is_done or request.is_accepted or met_a_rough_end(request))],
        "a repeat got another answer": [each for each in record.requests if each.answer != each.repeated],
        "the list gives as made what the bank lacks": [
            entry for entry in record.owed if entry[2] == "made" and entry[1] not in legs.get(entry[0], {})],
    }
    return {promise: cases for promise, cases in broken.items() if cases}


class Operator:
    """Acknowledges only what ended programs have left, and never answers for one that is running."""

    def __init__(self, c, bank, record, folder):
        self.c, self.bank, self.record, self.folder = c, bank, record, folder
        self.turns = itertools.count(1)

    def see_to(self, payer):
        for call in self.c.keel("vm", "calls", payer.name)["calls"]:
            if call["state"] == "in_doubt":
                self.record.in_doubt.add(call["body"].split(".")[0])
        if payer.is_reconciling or not (owed := payer.owed()):
            return
        for swap in owed:
            text = swap.get("value" if swap.get("key", "").startswith("POST ") else "key")
            if text:
                self.record.owed.append((*f"{text}.credit".split(".")[:2], swap["outcome"]))
            elif swap["unreported"]:  # Without a port, swaps are only counted. Its transfers come in turn.
                self.record.in_doubt.update(list(books(self.c))[-1:])
        told = {entry[0] for entry in self.record.owed}
        self.bank.orders[:] = [order for order in self.bank.orders if order.split()[0] not in told]
        self.c.keel("vm", "swaps", payer.name, acknowledge=owed[-1]["id"])

    def attempt(self, payer, way):
        turn, patience = next(self.turns), ("--timeout", 100, "--json")
        quickly = ("--up-after", 0, "--env", f"TURN={turn}", *patience)
        if way == "back":
            return payer.run("restart", "--back", *patience)
        if way == "exit":
            return payer.run("send", "", *(("--path", "/exit") if payer.has_port else ()), "--json")
        if way == "abandon":
            return payer.run("abandon", "--client", "client-0", "--json")
        if way == "grow":
            payer.run("grow", "--memory", self.c.vm(payer.name)["memory_mib"] + 4)
        if way == "stopped":
            payer.run("stop")
            done = payer.restart(*quickly)
            payer.run("start", "--no-wait")
            return done
        (self.folder / "secret").write_text(f"password-{turn}")
        return payer.restart(*{
            "restart": patience,
            "secret": ("--secret", f"PASSWORD={self.folder}/secret", *quickly),
            "grow": quickly,
            "bad release": ("--http", 8081, "--start-within", 1, *quickly),
            "finish within": ("--finish-within", 0, "--grace", 0, *quickly),
            "kill": ("--kill", "--finish-within", 0, *quickly)}[way])

    def end(self, payer, way):
        began = time.monotonic()
        done = self.attempt(payer, way)
        said = json.loads(done.stdout or "{}")
        self.record.ends[way, done.returncode, said.get("reason") if done.returncode else ""] += 1
        print(payer.name, way, done.returncode, said.get("message", ""))

        def serves():
            self.see_to(payer)
            vm = self.c.vm(payer.name)
            return vm["state"] == "running" and not vm["owed_swaps"]
        wait_for(serves, f"{payer.name} to serve after: {way}", 120)
        if way in ROUGH:
            self.record.rough.append((began, time.monotonic()))
        # A stopped program cannot finish its requests, and need not for a successor that reconciles.
        if way == "stopped" and payer.is_reconciling:
            self.record.abandoning.append((began, time.monotonic()))
        return done.returncode


def fail_a_host(c, vm, dice):
    host = c.wait_for_vm(vm, lambda now: now["protected"], timeout=120)["primary"]
    time.sleep(dice.uniform(0, 3))
    fault = dice.choice(["kill", "kill", "pause", "move"])
    if fault == "move":
        keel(c, "vm", "move", vm, "--timeout", 10)
        return
    made = c.dev(fault, host)["fault"]
    time.sleep(dice.uniform(0.5, 2))
    c.dev("heal", made)
    time.sleep(1)


@pytest.mark.parametrize("kind", KINDS)
def test_each_transfer_is_whole_or_the_operator_is_told(start_cluster, tmp_path, pytestconfig, kind):
    c = start_cluster(lease_members=1)
    seed = f"{kind} {pytestconfig.getoption('fault_seed')}"
    dice, pauses, faults = (random.Random(f"{seed} {use}") for use in ("ends", "pauses", "faults"))
    record = Record()
    with OrdersBank(c, tmp_path) as bank:
        reconfigure(c, '[outlets.head]\nkind = "vm"\nvm = "head"\n')
        payers = [Payer(c, kind, tmp_path, "--restart", "always", name=name)
                  for name in (["head", kind] if kind == "branch" else [kind])]
        payer, operator = payers[-1], Operator(c, bank, record, tmp_path)

        def transfer(client, turn):
            name, began = f"t{client}-{turn}", time.monotonic()
            order = f"{name} {pauses.choice(PAUSES_MS)}"
            if kind == "poller":
                bank.orders.append(order)
                return time.sleep(1)
            answers = [payer.send(f"client-{client}", turn, "/transfer", order) for _ in range(2)]
            request = Request(name, began, time.monotonic(), *((each.status, each.body) for each in answers))
            record.requests.append(request)
            return time.sleep(0.2 if request.is_accepted else 0)

        ways = itertools.chain.from_iterable(
            dice.sample(GENTLE + ROUGH, len(GENTLE + ROUGH)) for _ in itertools.count())
        with repeating(transfer, 3):
            wait_for(lambda: books(c, bank), "a first payment")
            assert operator.end(payer, "secret") == (0 if payer.kind.declared else REFUSED)
            deadline = time.monotonic() + pytestconfig.getoption("fault_seconds")
            with repeating(lambda *_: fail_a_host(c, payer.name, faults)):
                while record.ends.total() < 3 or time.monotonic() < deadline:
                    operator.end(dice.choice(payers), next(ways))
                    time.sleep(dice.uniform(0.2, 1))
        # Whatever is still under way ends here, and is then whole or on the list.
        for each in reversed(payers):
            operator.end(each, "finish within")
        bank.orders.clear()
        for each in reversed(payers):
            operator.end(each, "kill")
        legs = books(c, bank)
    halves = list(legs.values()).count(HALF)
    print(f"{kind}: {len(legs)} transfers, of which {halves} are half made; {dict(record.ends)}")
    assert broken_promises(record, legs) == {}


def test_the_check_finds_each_kind_of_broken_promise():
    done, abandoned = (200, b"done\n"), (409, b"abandoned")
    record = Record([Request("unpaid", 0, 1, done, done), Request("refused", 0, 1, abandoned, done)],
                    owed=[("unpaid", "debit", "made")], rough=[(2, 3)])
    legs = {"twice": {"debit": 2, "credit": 1}, "gift": {"credit": 1}, "half": HALF}
    assert [len(cases) for cases in broken_promises(record, legs).values()] == [1] * 7
