"""Times the Go example beside the settle guest, and beside itself on one core with no Keel."""

import argparse
import base64
import itertools
import os
import shutil
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.cluster import Cluster, run, wait_for
from harness.processes import children_of
from harness.program import in_scratch_folder, say

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[2] / "examples"
ONE_CORE = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
OUTLET = "127.0.0.1:8081"
IDLE_VMS = 10
PYTHON_SUM = """import time
began, total = time.monotonic(), 0
for number in range(30_000_000):
    total = (total * 31 + number) % 1_000_003
print(total, time.monotonic() - began)"""


def cpu_seconds(pid: int) -> float:
    """With its children's."""
    own = sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return own / 1e9 + sum(map(cpu_seconds, children_of(pid)))


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Bench:
    def __init__(self, cluster: Cluster, folder: Path, options: argparse.Namespace) -> None:
        self.cluster, self.folder, self.options = cluster, folder, options
        self.names = (f"vm{number}" for number in itertools.count())
        self.go, self.python = folder / "go", folder / "python"
        self.go.mkdir()
        sources = [shutil.copy(file, folder) for file in (EXAMPLES / "go/settle.go", HERE / "extras.go")]
        for program, files in ((self.go / "settle", sources), (folder / "driver", [HERE / "driver.go"])):
            run(Path("env"), "CGO_ENABLED=0", "go", "build", "-o", program, *files)
        run(EXAMPLES / "python/make-root", self.python)

    @contextmanager
    def vm(self, *options: object) -> Iterator[str]:
        """With no options, the settle guest."""
        name = next(self.names)
        if options:
            self.cluster.keel("vm", "create", name, "--memory", 256, *options)
        else:
            self.cluster.create_vm(name)
        yield name
        self.cluster.keel("vm", "delete", name, accept_loss=True)  # Its payments were only to be timed.

    def go_options(self, *variables: str) -> list[object]:
        return ["--root", self.go, "--program", "/settle", "--http", 8080, *(f"--env={v}" for v in variables)]

    @contextmanager
    def native(self, *variables: str) -> Iterator[None]:
        outlet = [self.folder / "driver", "outlet", self.folder / "cluster/servers/h1",
                  self.cluster.servers["bank"]["address"], OUTLET]
        service = [*ONE_CORE, "env", f"KEEL_OUTLET_URL=http://{OUTLET}/", *variables, self.go / "settle"]
        with ExitStack() as processes:
            for command in (outlet, service):
                processes.callback(processes.enter_context(subprocess.Popen(list(map(str, command)))).kill)
            wait_for(lambda: listens(8080) and listens(8081), "the native service")
            yield

    def load(self, label: str, vm: str | None, rate: int, form: str = "%s 7") -> None:
        """Every instruction must reach the bank once."""
        url = "http://127.0.0.1:8080"
        if vm:
            primary = self.cluster.servers[self.cluster.vm(vm)["primary"]]
            url = f"https://{primary['address']}/v1/vms/{vm}/inbox"
        lines = run(self.folder / "driver", "load", self.cluster.directory, url, form, rate, 32,
                    self.options.seconds + 1)
        due = {key: int(at) for key, at in map(str.split, lines.splitlines())}
        applied = [(key, entry["durable_ns"]) for entry in self.cluster.audit() if entry["kind"] == "applied"
                   and entry["swapped"] and (key := base64.b64decode(entry["key"]).decode()) in due]
        if sorted(key for key, _ in applied) != sorted(due):
            raise RuntimeError("the bank's record differs from the replies")
        warm = min(due.values()) + 10**9
        waits = sorted((at - due[key]) / 1e6 for key, at in applied if due[key] >= warm)
        say(f"{label}: {len(waits) / self.options.seconds:.0f} a second; to the bank p50 "
            f"{statistics.median(waits):.2f} ms, p99 {waits[len(waits) * 99 // 100]:.2f}, "
            f"worst {waits[-1]:.1f}")

    def latency(self) -> None:
        with self.vm() as vm:
            self.load("the settle guest", vm, self.options.rate, "settle %s 7")
        with self.vm(*self.go_options()) as vm:
            self.load("Go in a VM", vm, self.options.rate)

    def throughput(self) -> None:
        with self.native(f"JOURNAL={self.folder}/journal"):
            self.load("Go natively, with a journal", None, 0)
        with self.vm(*self.go_options("JOURNAL=/journal")) as vm:
            self.load("Go in a VM, with a journal", vm, 0)
        with self.vm(*self.go_options()) as vm:
            self.load("Go in a VM, which needs none", vm, 0)

    def collection(self) -> None:
        with self.native("COLLECT=1"):
            self.load("Go natively, collecting", None, self.options.rate)
        with self.vm(*self.go_options("COLLECT=1")) as vm:
            self.load("Go in a VM, collecting", vm, self.options.rate)

    def computation(self) -> None:
        for language, root, command in (("Go", self.go, ["/settle"]),
                                        ("Python", self.python, ["/usr/bin/python3", "-c", PYTHON_SUM])):
            program = root / command[0][1:] if language == "Go" else command[0]
            expected, native = run(Path("env"), "COMPUTE=1", *ONE_CORE, program, *command[1:]).split()
            with self.vm("--root", root, "--env=COMPUTE=1", "--program", command[0],
                         "--", *command[1:]) as vm:
                self.cluster.wait_for_vm(vm, lambda now: now["state"] == "exited", timeout=120)
                result, took = self.cluster.call("GET", f"/v1/vms/{vm}/console").body.decode().split()[-2:]
            if result != expected:
                raise RuntimeError(f"{language} computed {result} in a VM, and {expected} natively")
            say(f"{language} computes for {float(native):.2f} s natively, and {float(took):.2f} s in a VM: "
                f"{float(took) / float(native) - 1:+.1%}")

    def idling(self) -> None:
        """What each further VM adds, on all three hosts."""
        def cores() -> float:
            hosts = [self.cluster.server(host)["pid"] for host in self.cluster.hosts]
            time.sleep(2)
            before = sum(map(cpu_seconds, hosts))
            time.sleep(self.options.seconds)
            return float((sum(map(cpu_seconds, hosts)) - before) / self.options.seconds)

        python = ["--root", self.python, "--program", "/usr/bin/python3", "--http", 8080, "--", "/settle.py"]
        for language, options in (("Go", self.go_options()), ("Python", python)):
            with ExitStack() as vms:
                for _ in self.cluster.hosts:  # Hosts begin to watch each other once they share a VM.
                    vms.enter_context(self.vm())
                before = cores()
                for _ in range(IDLE_VMS):
                    self.cluster.send(vms.enter_context(self.vm(*options)), "alice 1")
                say(f"an idle {language} VM takes {(cores() - before) / IDLE_VMS:.3%} of a core")


def main(folder: Path) -> bool:
    parts = ["latency", "throughput", "collection", "computation", "idling"]
    parser = argparse.ArgumentParser(prog="python3 -m harness.services", description=__doc__)
    parser.add_argument("--only", choices=parts, action="append")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rate", type=int, default=500)
    options = parser.parse_args()
    with Cluster.start(folder / "cluster", hosts=3, racks=3) as cluster:
        bench = Bench(cluster, folder, options)
        for part, _ in itertools.product(options.only or parts, range(options.runs)):
            getattr(bench, part)()
    return True


sys.exit(in_scratch_folder(main))
