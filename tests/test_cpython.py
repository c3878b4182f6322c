"""CPython's own tests pass in a VM that keeps being moved. Those that need a process skip themselves."""

import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, wait_for
from test_files import PYTHON, console, install

SUITES = ["epoll", "io", "os", "poll", "select", "threading"]
LEFT_OUT = {
    "test_memfd_create": "there is no memfd_create",
    "test_set_get_priority": "there is no setpriority",
    "test_splice": "there is no splice",
    "test_splice_offset_in": "there is no splice",
    "test_splice_offset_out": "there is no splice",
    "test_stty_match": "starts another process",
}

MAIN = f"""
import os, sys, unittest, test.support
test.support.has_fork_support = test.support.has_subprocess_support = False
os.chdir("/tmp")

def cases(suite):
    for one in suite:
        yield from cases(one) if isinstance(one, unittest.TestSuite) else [one]

found = cases(unittest.defaultTestLoader.loadTestsFromNames(["test.test_" + name for name in sys.argv[1:]]))
kept = [case for case in found if case.id().rpartition(".")[2] not in {list(LEFT_OUT)}]
sys.exit(not unittest.TextTestRunner().run(unittest.TestSuite(kept)).wasSuccessful())
"""
# Those of epoll want a call that has events not to wait for its timeout of 1 s. They allow it 10 ms, for
# which a busy machine can stop any process. By this slower clock they allow half of the timeout.
SLOW_CLOCK = """
import time, types, test.test_epoll
test.test_epoll.time = types.SimpleNamespace(monotonic=lambda: time.monotonic() / 50)
"""
UNTIMED = SLOW_CLOCK.replace("/ 50", "* 0")  # A move has no such bound.
# The 10 ms themselves. Those calls have their events with a timeout of 0, every time. With their own timeout
# each keeps to the bound in most of 21 rounds, however the machine stalls in a few.
PROMPT_EPOLL = """
import select, statistics, time, types, unittest
from test import test_epoll

class Epoll:
    def __init__(self, size):
        self.real = select.epoll(size)

    def __getattr__(self, name):
        return getattr(self.real, name)

    def poll(self, timeout, maxevents):
        began = time.monotonic()
        events = self.real.poll(timeout if may_wait else 0, maxevents)
        rounds[-1] += [time.monotonic() - began] if events else []
        return events

test_epoll.select = types.SimpleNamespace(**vars(select) | {"epoll": Epoll})
for may_wait in (False, True):
    rounds = []
    for _ in range(21):
        rounds.append([])
        timed = map(test_epoll.TestEPoll, ["test_control_and_wait", "test_unregister_closed"])
        assert unittest.TextTestRunner().run(unittest.TestSuite(timed)).wasSuccessful()
    medians = list(map(statistics.median, zip(*rounds)))
    assert len(medians) == 4 and max(medians) < 0.01, medians
"""


@pytest.fixture
def root(tmp_path):
    library = Path("/usr/lib") / PYTHON.name
    root = install(tmp_path / "root", PYTHON, *library.glob("lib-dynload/*.so"),
                   "/lib/x86_64-linux-gnu/libgcc_s.so.1")
    shutil.copytree(library, root / str(library)[1:], dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("config-*"))
    for folder in ("etc", "tmp"):
        (root / folder).mkdir(exist_ok=True)
    (root / "etc/hosts").write_text("127.0.0.1 localhost\n")
    (root / "etc/passwd").write_text("root:x:0:0::/:\n")
    return root


@pytest.mark.parametrize("script, count", [(SLOW_CLOCK + MAIN, 10), (UNTIMED + PROMPT_EPOLL, 2)],
                         ids=["all", "timed"])
def test_epoll_does_not_wait_when_it_has_events(root, script, count):
    done = subprocess.run([BUILD / "bin/keel", "run", "--root", root, "--program", PYTHON, "--memory", "512",
                           "--", "-c", script, "epoll"], stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300)
    assert done.returncode == 0 and f"Ran {count} tests" in done.stdout, done.stdout


def test_cpythons_tests_pass_through_moves(cluster, root):
    cluster.keel("vm", "create", "py", "--root", root, "--program", PYTHON, "--memory", 512, "--hosts",
                 "h1,h2,h3", "--up-after", 0, "--", "-c", UNTIMED + MAIN, *SUITES)
    moves = []

    def move_unless_it_has_ended():
        vm = cluster.vm("py")
        if vm["state"] == "running" and vm["committed"] > (moves[-1] if moves else 0) + 20:
            with suppress(CommandFailed):  # It may end meanwhile.
                cluster.keel("vm", "move", "py", to="h2" if vm["primary"] == "h1" else "h1")
                moves.append(vm["committed"])
        return vm["state"] == "exited" and vm

    ended = wait_for(move_unless_it_has_ended, "the tests to end", 900)
    assert ended["exit"] == {"code": 0, "signal": 0}, console(cluster, "py")[-8000:]
    assert int(re.search(r"Ran (\d+) tests", console(cluster, "py"))[1]) > 1000 and len(moves) >= 5
