"""Puts what explains a failure in its test's report: crashes, the hosts' last events, and where the logs are.

conftest.py loads it. The files stay in the cluster's folder.
"""

import hashlib
import json
import os
import re
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness import BUILD

PATIENCE_S = 20  # For each command, since the cluster may be past answering.
MOST_GUESTS = 3
SHOWN_LINES = 50
SHOWN_EVENTS = 30
LAST_WORDS = re.compile(r"^(fatal error: |panic: |SIG[A-Z]+: |Traceback |keel: the guest )", re.MULTILINE)
# No test asks for these, and a test may well pass after one: the VM resumes, or its policy restarts it.
KEELS_OWN_FAULT = re.compile(r"wrong patch|no patch|runner got signal|Keel met a fault")
GO_RUNTIMES_CRASH = re.compile(r"^(fatal error: (?!.*(out of memory|cannot allocate))|SIG(SEGV|BUS|ILL): )",
                               re.MULTILINE)
BENCHS_FOLDER = re.compile(r" are in (\S+/keel-bench-\w+)")  # `keel bench` runs a cluster of its own.

watches = []  # Of the clusters that run.
watched = []  # Of all that the present test has started.

# A sanitized program dumps no core, but can add an abort's backtrace to the sanitizer's reports.
for variable in os.environ.keys() & {"ASAN_OPTIONS", "TSAN_OPTIONS"}:
    os.environ[variable] += ":handle_abort=1"


def output_of(*command):
    try:
        return subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, errors="replace", timeout=PATIENCE_S).stdout
    except subprocess.TimeoutExpired as error:
        return str(error)


def backtrace(program, core):
    return output_of("gdb", "--batch", "-iex", "set print thread-events off", "-ex", "bt 30", program, core)


def telling_part(text):
    """A runtime says why it ends first, and may then list every thread."""
    begins = LAST_WORDS.search(text)
    lines = text[begins.start():].splitlines()[:SHOWN_LINES] if begins else text.splitlines()[-SHOWN_LINES:]
    return "\n".join(line[:300] for line in lines)


def cores_in(folder):
    """A server runs in its own folder. Where kernel.core_pattern sends cores elsewhere, there are none."""
    return [core for core in folder.glob("servers/*/core*") if re.fullmatch(r"core(\.\d+)?", core.name)]


def describe_server(folder):
    log = (folder / "output.log").read_text(errors="replace").splitlines()[-15:]
    return "\n".join([f"The log of {folder} ends:", *log])


def describe_core(core):
    ran = re.search(r'AT_EXECFN.*"(.*)"', output_of("gdb", "--batch", "-ex", "info auxv", "--core", core))
    return f"{describe_server(core.parent)}\nIt left {core}\n{backtrace(ran[1], core) if ran else ''}"


def describe_event(one):
    return f"{one['time_ns'] / 1e9:.3f} {one['host']}: {one['kind']}, {one.get('vm')}: {one.get('detail')}"


class Watch:
    def __init__(self, cluster):
        self.cluster = cluster
        self.folder = cluster.directory / "post-mortem"
        self.report = None

    def keel(self, *arguments):
        return output_of(BUILD / "bin/keel", "--profile", self.cluster.profile, *arguments)

    def events(self, *kinds):
        """Some tests damage or remove the logs of events, so this reads what it can."""
        wanted = [f'"kind":"{kind}"'.encode() for kind in kinds] or [b'"kind":']
        events = []
        for log in self.cluster.directory.glob("servers/*/log/events.jsonl"):
            with suppress(OSError):
                for line in log.read_bytes().splitlines() if log.is_file() else []:
                    if any(kind in line for kind in wanted):
                        with suppress(ValueError):
                            events.append(json.loads(line))
        return sorted(events, key=lambda one: one["time_ns"])

    def ends(self):
        ends = self.events("guest_exited", "runner_failed")
        faults = [one for one in self.events("halted") if KEELS_OWN_FAULT.search(one["detail"])]
        return [one for one in ends if one["detail"] != "code 0, signal 0"] + faults

    def has_crash_that_no_test_asks_for(self):
        ends = self.ends()
        suspects = {one["vm"] for one in ends if one["detail"] == "code 2, signal 0"}
        return (cores_in(self.cluster.directory)
                or any(KEELS_OWN_FAULT.search(one["detail"]) for one in ends)
                or any(GO_RUNTIMES_CRASH.search(self.keel("vm", "logs", vm)) for vm in suspects))

    def find_program(self, program):
        name = Path(program["name"]).name
        for file in [BUILD / "guests" / name, *self.cluster.directory.parents[1].glob(f"*/{name}")]:
            if file.is_file() and hashlib.sha256(file.read_bytes()).hexdigest() == program["sha256"]:
                return file

    def describe_guest(self, name):
        self.folder.mkdir(exist_ok=True)
        console, core = self.folder / f"{name}.console", self.folder / f"{name}.core"
        console.write_text(self.keel("vm", "logs", name))
        parts = [f"From {console}:", telling_part(console.read_text())]
        with suppress(ValueError, KeyError, TypeError):  # No host can say, or its release has other fields.
            vm = json.loads(self.keel("--json", "vm", "show", name))
            if vm["state"] == "exited":  # A restart has dropped the memory.
                parts.append(self.keel("vm", "core", name, core))
                if core.exists() and (program := self.find_program(vm["program"])):
                    parts.append(backtrace(program, core))
        return "\n".join(parts)

    def examine(self):
        """Once, while the cluster still runs. Empty if nothing has ended."""
        if self.report is None:
            ends = self.ends()
            guests = list(dict.fromkeys(one["vm"] for one in ends if one["kind"] == "guest_exited"))
            self.report = "\n".join([
                *map(describe_event, ends[-SHOWN_LINES:]),
                *map(self.describe_guest, guests[-MOST_GUESTS:]),
                *map(describe_core, cores_in(self.cluster.directory))])
        return self.report


@contextmanager
def watching(cluster):
    """For as long as the cluster runs."""
    watches.append(watch := Watch(cluster))
    watched.append(watch)
    try:
        yield
        assert not watch.has_crash_that_no_test_asks_for(), "a server, a runner or Go's runtime crashed"
    except Exception as error:
        if report := watch.examine():
            error.add_note(report)
        raise
    finally:
        watches.remove(watch)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if report.failed and hasattr(report.longrepr, "addsection"):
        explain(report, item, call)
    if report.when == "teardown":
        watched.clear()


def explain(report, item, call):
    """CI keeps only what it prints, so the report has the last events too."""
    if watched:
        last = map(describe_event, watched[-1].events()[-SHOWN_EVENTS:])
        report.longrepr.addsection(f"The last events before {call.stop:.3f}", "\n".join(last))
    found = [watch.examine() for watch in watches]
    for folder in set(BENCHS_FOLDER.findall(f"{call.excinfo.value}")):
        found += map(describe_core, cores_in(Path(folder, "cluster")))
    if any(found):
        report.longrepr.addsection("What ended", "\n".join(found))
    for folder in [watch.cluster.directory for watch in watched] or [item.funcargs.get("tmp_path")]:
        if folder:
            report.longrepr.addsection("Logs", f"The logs are in {folder}")
