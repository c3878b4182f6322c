"""Go, Java, Node and Python services are restarted, stopped, moved and crashed at random, under load.

Each clerk pays for every request, and from three timers. It uses its language's own HTTP client, with a
timeout that over half of the bank's answers miss. It tries again until it has the outcome, which it writes
in /ledger. MANNER says whether it dies at SIGTERM, finishes its payments first, or has no timers. Each of its
releases is declared as that makes true.

`--fault-seconds 600` makes the test go on for that long, and `--fault-seed` chooses the faults.
"""

import base64
import random
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import java, wait_for
from test_languages import GO, SOURCES, output
from test_owed_swaps import acknowledge, owed, refusal
from test_restart import REFUSED, keel, repeating, start, started
from test_services import EXAMPLES, parsed
from test_waiting_work import stalled_bank
from upgrade.test_rolling import exported_file

CLERKS = SOURCES / "clerks"
LANGUAGES = ["go", "java", "node", "python"]
FAULTS = ["abrupt", "graceful", "stop", "move", "crash"]
CLIENTS_EACH = 3
SAFE_TO_END = {"abrupt": "none", "graceful": "on-exit", "idle": "between-requests"}


def make_node_root(root):
    files = ["/usr/bin/node", *re.findall(r"(/\S+) \(0x", output("ldd", "/usr/bin/node"))]
    # Debian keeps these parts of Node outside its program.
    for part in ("acorn", "acorn-walk", "cjs-module-lexer", "undici"):
        files += filter(Path.is_file, Path("/usr/share/nodejs", part).rglob("*"))
    root.mkdir()
    output("cp", "--parents", "--dereference", "--target-directory", root, *files)


def make_root(language, root):
    """Gives the program, and the options that it needs."""
    if language == "go":
        output(GO, "build", "-o", root / "clerk", CLERKS / "clerk.go")
        return "/clerk", []
    if language == "java":
        java.make_root(root)
        java.build_app(root, "Clerk", (CLERKS / "Clerk.java").read_text())
        variables = [f"--env={name}={value}" for name, value in java.ENVIRONMENT.items()]
        return java.PROGRAM, ["--memory", 384, *variables, "--", *java.arguments("Clerk")]
    if language == "node":
        make_node_root(root)
        shutil.copy(CLERKS / "clerk.js", root)
        return "/usr/bin/node", ["--memory", 384, "--", "/clerk.js"]
    output(EXAMPLES / "python/make-root", root)
    shutil.copy(CLERKS / "clerk.py", root)
    return "/usr/bin/python3", ["--memory", 128, "--", "/clerk.py"]


def left_by_the_ended(listing):
    """Without those that are only counted, which are long booked."""
    return [swap["key"] for swap in listing["swaps"] if swap["program"] == "ended" and "key" in swap]


class Clerk:
    def __init__(self, c, language, folder):
        self.c, self.name, self.confirmed = c, language, []
        self.crashes_begun = self.crashes_over = 0
        self.acknowledged, self.manner = [], "abrupt"
        self.program, options = make_root(language, folder / language)
        started(c, "create", language, "--root", folder / language, "--http", 8080, "--restart", "on-failure",
                "--env", "MANNER=abrupt", "--timeout", 110, *options, program=self.program)
        shutil.rmtree(folder / language)

    def ask(self, path, client="operator"):
        """Gives the response's body, or None if the program crashed first."""
        target = f"/v1/vms/{self.name}/inbox/{client}/{next(self.c.numbers)}?path={path}"
        crashes_before = self.crashes_over
        answer = self.c.call("PUT", target, timeout=120)
        if answer.status != 200:
            assert b'"abandoned"' in answer.body and self.crashes_begun > crashes_before, answer.body
            return None
        response = parsed(answer.body)
        assert response.status == 200, answer.body
        return response.body.decode()

    def pay(self, client, turn):
        key = f"{self.name}-c{client}-{turn}"
        if self.ask(f"/pay?{key}", f"c{client}") is not None:
            self.confirmed.append(key)

    def await_payments(self):
        before = len(self.confirmed)
        wait_for(lambda: len(self.confirmed) > before + CLIENTS_EACH, f"payments by {self.name}", 90)

    def left_owing(self):
        return left_by_the_ended(owed(self.c, self.name))

    def acknowledge(self):
        """As an operator would. Gives whether anything was owed."""
        listing = owed(self.c, self.name)
        if ended := left_by_the_ended(listing):
            self.c.wait_for_vm(self.name, lambda vm: vm["held"])
            self.acknowledged += ended
            self.c.keel("vm", "swaps", self.name, acknowledge=listing["through"])
        return bool(ended)

    def restart(self, manner):
        """One that dies at SIGTERM has to be ended regardless, and then its successor waits."""
        def attempt(*options):
            return start(self.c, "restart", self.name, "--env", f"MANNER={manner}", "--safe-to-end",
                         SAFE_TO_END[manner], *options, program=self.program)

        done = attempt()
        if self.manner == "abrupt":
            assert done.returncode == REFUSED and "safe to end" in done.stderr, done.stderr
            done = attempt("--finish-within", 5)
        expected = (REFUSED, True) if self.manner == "abrupt" else (0, False)
        assert (done.returncode, self.acknowledge()) == expected, done.stderr
        self.manner = manner

    def restart_without_timers(self):
        """It is neither refused nor held, and the old program leaves nothing owed."""
        started(self.c, "restart", self.name, program=self.program)
        assert not self.left_owing() and not self.c.vm(self.name)["held"]

    def suffer(self, fault, pause):
        if fault == "stop":
            self.c.keel("vm", "stop", self.name)
            time.sleep(pause)
            self.c.keel("vm", "start", self.name)
        elif fault == "move":
            self.c.wait_until_protected(self.name)
            self.c.keel("vm", "move", self.name)
        elif fault == "crash":
            self.crashes_begun += 1
            assert self.ask("/crash") is None
            self.crashes_over += 1
            assert self.acknowledge()
        else:
            self.restart(fault)
        self.await_payments()

    def check_books(self, at_bank):
        ledger = [line.split() for line in self.ask("/ledger").splitlines()]
        booked = {key for key, _ in ledger}
        assert len(booked) == len(ledger) and {status for _, status in ledger} == {"200"}
        assert set(self.confirmed) <= booked
        listed = set(self.acknowledged + self.left_owing())
        print(f"{self.name}: {len(booked)} booked, {len(listed)} owed after crashes")
        assert sorted(booked | listed) == sorted(key for key in at_bank if key.startswith(self.name))


def crash_a_host(c, vm, pause):
    time.sleep(pause)
    host = wait_for(lambda: c.vm(vm)["primary"], "a primary")
    c.dev("kill", host)
    time.sleep(1)
    c.dev("restart", host)


def run_lap(c, clerks, dice, pool):
    """Each clerk has every fault, and one more restart amid a host's crash."""
    rounds = [(faults, None) for faults in zip(*(dice.sample(FAULTS, len(FAULTS)) for _ in clerks))]
    rounds.append((dice.choices(FAULTS[:2], k=len(clerks)), dice.choice(LANGUAGES)))
    for faults, loses_host in dice.sample(rounds, len(rounds)):
        print(f"{faults}, and the host of {loses_host} crashes", flush=True)
        work = [pool.submit(clerk.suffer, fault, dice.random()) for clerk, fault in zip(clerks, faults)]
        if loses_host:
            crash_a_host(c, loses_host, dice.uniform(0, 3))
        for each in work:
            each.result()


def test_every_swap_is_booked_or_owed_through_restarts_and_faults(cluster, tmp_path, pytestconfig):
    c = cluster
    dice = random.Random(pytestconfig.getoption("fault_seed"))
    c.bank("behave", reply_ms=[20, 250])
    with ThreadPoolExecutor(len(LANGUAGES) + 1) as pool:
        clerks = list(pool.map(lambda language: Clerk(c, language, tmp_path), LANGUAGES))
        until = time.monotonic() + pytestconfig.getoption("fault_seconds")

        def pay(thread, turn):
            clerks[thread % len(clerks)].pay(thread, turn)

        with repeating(pay, CLIENTS_EACH * len(clerks)):
            run_lap(c, clerks, dice, pool)
            while time.monotonic() < until:
                run_lap(c, clerks, dice, pool)
            list(pool.map(lambda clerk: clerk.restart("idle"), clerks))
            list(pool.map(Clerk.await_payments, clerks))
            list(pool.map(Clerk.restart_without_timers, clerks))

    applied = [entry for entry in c.audit() if entry["kind"] == "applied"]
    assert all(entry["swapped"] for entry in applied)
    for clerk in clerks:
        clerk.check_books([base64.b64decode(entry["key"]).decode() for entry in applied])


@pytest.mark.parametrize("then", ["start", "start-stop-start"])
def test_a_call_whose_timeout_falls_into_a_stop_is_spared_for_its_retry(cluster, tmp_path, then):
    c, python = cluster, "/usr/bin/python3"
    output(EXAMPLES / "python/make-root", tmp_path / "root")
    shutil.copy(CLERKS / "awaiter.py", tmp_path / "root")
    with stalled_bank(c):
        started(c, "create", "vm", "--root", tmp_path / "root", "--http", 8080, "--memory", 128, "--",
                "/awaiter.py", program=python)
        c.wait_for_vm("vm", lambda vm: vm["swaps_issued"] == 1)
        c.keel("vm", "stop", "vm")
        time.sleep(3)
    c.wait_for_vm("vm", lambda vm: vm["swaps_answered"] == 1)
    for command in then.split("-"):
        keel(c, "vm", command, "vm")
        time.sleep(0.2)  # For the guest to take the outcome.
    assert refusal(c, "vm", program=python) == "undeclared"
    wait_for(lambda: keel(c, "vm", "cp", "vm:/ledger", "-").stdout, "the retry")
    acknowledge(c, "vm")
    started(c, "restart", "vm", "--up-after", 0, "--", "-c", "__import__('socket')"
            ".create_server(('', 8080)).accept()", program=python)
    assert exported_file(c, "vm", "/ledger", tmp_path / "export") == "1\n"
