"""Programs in Go, Rust and threaded C++ give the results that they do on Linux, while they are moved."""

import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BUILD

SOURCES = Path(__file__).parent / "guests"
# Debian's, whatever else is installed.
GO = "/usr/bin/go"
RUSTC = "/usr/bin/rustc"

ANOTHER_PROCESS = "starts another process"
# Go's own tests, and the cases that are left out.
GO_SUITES = {
    "context": {},
    "io": {},
    "net/http/httptest": {},
    "os": dict.fromkeys(["TestErrProcessDone", "TestExecutable", "TestExecutableDeleted", "TestGetppid",
                         "TestKillFindProcess", "TestKillStartProcess", "TestReadNonblockingFd",
                         "TestStartProcess", "TestStatStdin", "TestStdPipe"], ANOTHER_PROCESS)
    | {"TestFifoEOF": "there are no named pipes", "TestDirFSRootDir": "cannot start in /"},
    "os/signal": {"TestAtomicStop": ANOTHER_PROCESS, "TestNotifyContextNotifications": ANOTHER_PROCESS,
                  "TestAllThreadsSyscallSignals": "needs capabilities"},
    "sync": {"TestMutexMisuse": ANOTHER_PROCESS},
    "sync/atomic": {},
    "time": {"TestLoadLocationFromTZData": "needs a file that Debian's Go lacks"},
}


def output(*command, cwd=None):
    done = subprocess.run(list(map(str, command)), cwd=cwd, env=os.environ | {"CGO_ENABLED": "0"},
                          stdout=subprocess.PIPE, text=True, timeout=600)
    assert done.returncode == 0, done.stdout.partition("--- FAIL")[0][-5000:]  # Go goes on after a failure.
    return done.stdout


def in_a_moving_vm(memory_mib, *command, root=None, period_ms=100):
    """Half of the moves are crashes, after which it goes on from its last checkpoint."""
    files = ["--root", root] if root else []
    return output(BUILD / "test/run_guest", *files, memory_mib, period_ms, *command)


@pytest.mark.parametrize("compiler", [
    [GO, "build", "-o", "program", SOURCES / "threads.go"],
    [RUSTC, "-O", "--edition=2021", "-Ctarget-feature=+crt-static", "-oprogram", SOURCES / "threads.rs"],
], ids=["go", "rust"])
def test_a_static_program_prints_what_it_does_on_linux(compiler, tmp_path):
    output(*compiler, cwd=tmp_path)
    assert in_a_moving_vm(32, tmp_path / "program") == output(tmp_path / "program")


@pytest.mark.parametrize("package", GO_SUITES)
def test_gos_own_tests_pass(package, tmp_path):
    sources = Path(output(GO, "env", "GOROOT").strip()) / "src" / package
    shutil.copytree(sources, tmp_path, dirs_exist_ok=True)
    for path in (sources, Path("/usr/share/zoneinfo")):
        shutil.copytree(path, tmp_path / path.relative_to("/"), symlinks=True)
    for folder in ("etc", "usr/bin"):
        (tmp_path / folder).mkdir()
    for name in ("group", "hosts", "passwd"):
        (tmp_path / "etc" / name).write_text("# Some tests look for this file.\n")
    program = tmp_path / "program"
    output(GO, "test", "-c", "-tags", "timetzdata", "-o", program, package)
    cases = set(output(program, "-test.list", "^(Test|Example)").split())
    assert cases > set(GO_SUITES[package])
    cases -= set(GO_SUITES[package])
    console = in_a_moving_vm(256, "/program", "-test.short", "-test.v", "-test.run",
                             f"^({'|'.join(cases)})$", root=tmp_path)
    assert set(re.findall(r"^--- (?:PASS|SKIP): (\w+)", console, re.MULTILINE)) == cases


def test_a_pool_of_threads_answers_each_request_once_through_moves_and_a_failover(cluster):
    cluster.create_vm("pool", guest="pool", hosts=["h1", "h2", "h3"])

    def send_some(via):
        with ThreadPoolExecutor(8) as clients:
            return [int(reply) for reply in clients.map(lambda _: cluster.send("pool", "", via), range(40))]

    replies = []
    for host in ("h2", "h3", "h1"):
        with ThreadPoolExecutor(1) as background:
            sent = background.submit(send_some, [])
            cluster.keel("vm", "move", "pool", to=host)
            replies += sent.result()
    cluster.wait_until_protected("pool")
    cluster.dev("kill", "h1")
    replies += send_some(["h2", "h3"])
    assert sorted(replies) == list(range(1, 161))
