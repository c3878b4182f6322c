"""A failure says why, and a crash fails its test and says where. Each case has its own pytest."""

import os
import re
import resource
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, wait_for
from test_languages import GO

WILD_POINTER = """
package main
import "unsafe"
func main() { *(*int)(unsafe.Pointer(uintptr(0x3000000000))) = 1 }
"""


def case_late(cluster):
    assert not cluster.create_vm("teller"), "too late"


def case_guest(cluster):
    cluster.keel("vm", "create", "vm", "--program", BUILD / "guests/native", "--", "touch", "710")


def case_go(cluster, tmp_path):
    (tmp_path / "wild.go").write_text(WILD_POINTER)
    subprocess.run([GO, "build", "wild.go"], cwd=tmp_path, check=True, env=os.environ | {"CGO_ENABLED": "0"})
    with suppress(CommandFailed):
        cluster.keel("vm", "create", "wild", program=tmp_path / "wild")
    wait_for(lambda: cluster.events(kind="guest_exited"), "its end")
    cluster.wait_for_vm("wild", lambda vm: vm["state"] == "exited")


def case_daemon(cluster):
    os.kill(cluster.server("h1")["pid"], signal.SIGABRT)
    wait_for(lambda: cluster.server("h1")["state"] == "exited", "its end")
    cluster.dev("restart", "h1")


def report_of(case, folder):
    # Without the schedule, whose lock this test holds.
    command = [sys.executable, "-m", "pytest", "-o", "python_functions=case_*", "-p", "no:schedule",
               "-p", "no:cacheprovider", "--basetemp", folder / "case", "--junit-xml", folder / "results.xml",
               f"{__file__}::{case.__name__}"]
    done = subprocess.run(command, env=os.environ | {"PYTEST_PLUGINS": ""}, capture_output=True, text=True,
                          timeout=300)
    assert done.returncode == pytest.ExitCode.TESTS_FAILED, done.stdout + done.stderr
    return done.stdout


def test_the_end_of_a_run_says_what_failed_and_why_and_where_its_logs_are(tmp_path):
    report = report_of(case_late, tmp_path)
    assert re.search(r"The last events before .*\n(.*\n)*.* h\d: resumed, teller", report), report
    done = subprocess.run([sys.executable, "lab/harness/count_results.py", tmp_path / "results.xml"],
                          cwd=Path(__file__).parents[1], capture_output=True, text=True)
    name, reason, *_, line, logs, total = done.stdout.partition("== Results\n")[2].splitlines()
    assert done.returncode == 1 and total == "0 passed, 1 failed", done
    assert name.endswith(" case_late") and "too late" in reason and "test_post_mortem.py:" in line, done
    assert Path(logs.split()[-1], "servers/h1/output.log").read_text()


def test_a_crashed_guest_leaves_its_console_a_core_and_a_backtrace(tmp_path):
    report = report_of(case_guest, tmp_path).partition("What ended")[2]
    assert "keel: the guest crashed: SIGSEGV" in report and "write_to" in report, report
    assert {file.name for file in tmp_path.glob("case/*/*/post-mortem/*")} == {"vm.console", "vm.core"}


def test_a_crash_of_gos_runtime_fails_a_test_that_did_not_notice(tmp_path):
    report = report_of(case_go, tmp_path)
    assert "1 passed, 1 error" in report, report
    assert "fatal error: fault" in report and "main.main()" in report, report


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text() != "core\n"
                    or resource.getrlimit(resource.RLIMIT_CORE)[1] == 0 or "ASAN_OPTIONS" in os.environ,
                    reason="this machine sends cores elsewhere, or it or a sanitizer forbids them")
def test_a_crashed_daemon_fails_a_test_that_restarted_it(tmp_path):
    report = report_of(case_daemon, tmp_path)
    assert "1 passed, 1 error" in report and "signal SIGABRT" in report and "run_daemon" in report, report
    for core in set(map(Path.resolve, tmp_path.glob("case/*/*/servers/h1/core*"))):
        core.unlink()
