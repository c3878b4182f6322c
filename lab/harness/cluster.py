"""A local cluster, started by `keel dev up`."""

import itertools
import json
import os
import resource
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlencode

from harness.api import Api, Response, tls_context

BUILD = Path(os.environ.get("KEEL_BUILD_DIR", Path(__file__).parents[2] / "build")).absolute()
Json = dict[str, Any]
T = TypeVar("T")
# Before a command, this lets the servers that it starts leave cores in their folders.
WITH_CORES = ["prlimit", f"--core={resource.getrlimit(resource.RLIMIT_CORE)[1]}:"]


class CommandFailed(Exception):
    def __init__(self, code: int, message: str, output: str = "") -> None:
        super().__init__(f"exit {code}: {message}{output}")
        self.code = code
        self.message = message
        self.output = output


def flags(options: dict[str, object]) -> list[str]:
    """only_daemon=True becomes --only-daemon, and delay_ms=5 becomes --delay-ms 5."""
    words = []
    for name, value in options.items():
        if value is not None and value is not False:
            values = [] if value is True else value if isinstance(value, list) else [value]
            words += ["--" + name.strip("_").replace("_", "-"), *map(str, values)]
    return words


def run(program: Path, *arguments: object, timeout: float = 120) -> str:
    done = subprocess.run([program, *map(str, arguments)], capture_output=True, text=True, timeout=timeout)
    if done.returncode != 0:
        raise CommandFailed(done.returncode, done.stderr, done.stdout)
    return done.stdout


def keel(*arguments: object, **options: object) -> Any:
    """Runs `keel --json` and returns what it printed."""
    return json.loads(run(BUILD / "bin/keel", "--json", *arguments, *flags(options)))


def wait_for(probe: Callable[[], T | None], what: str, timeout: float = 30) -> T:
    """Returns the probe's first true value."""
    deadline = time.monotonic() + timeout
    while not (value := probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {what}")
        time.sleep(0.05)
    return value


class Cluster:
    """Hosts are named h1, h2, ..., lease store members lease1, ..., racks r1, ..., and sites s1, ...."""

    @classmethod
    @contextmanager
    def start(cls, directory: Path, **options: object) -> Iterator["Cluster"]:
        """Takes the options of `keel dev up`. The cluster ends with the block, or with this thread."""
        command = ["setpriv", "--pdeathsig", "KILL", *WITH_CORES, str(BUILD / "bin/keel"), "--json", "dev",
                   "up", *flags(options | {"dir": directory, "foreground": True})]
        with subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                              start_new_session=True) as up:
            try:
                assert up.stdout
                status = json.loads("".join(itertools.takewhile("}\n".__ne__, up.stdout)) + "}")
                if "error" in status:
                    raise CommandFailed(up.wait(), status["message"])
                yield cls(directory, status)
            finally:
                try:
                    keel("dev", "down", dir=directory)
                finally:
                    up.kill()

    def __init__(self, directory: Path, status: Json) -> None:
        self.directory = directory
        self.profile = Path(status["profile"])
        self.tls = tls_context(directory)
        self.servers: dict[str, Json] = {server["name"]: server for server in status["servers"]}
        self.hosts = [one["name"] for one in status["servers"] if one["kind"] == "host"]
        self.lease_members = [one["name"] for one in status["servers"] if one["kind"] == "lease_member"]
        self.numbers = itertools.count(1)

    def keel(self, *arguments: object, **options: object) -> Any:
        """Runs `keel --json` as this cluster's operator."""
        return keel("--profile", self.profile, *arguments, **options)

    def recover(self, vm: str, **options: object) -> Any:
        """Sees a plan for a forced recovery, and accepts it."""
        try:
            self.keel("vm", "recover", vm)
        except CommandFailed as shown:
            plan = json.loads(shown.output or "{}").get("plan")
            if plan is None:
                raise
            return self.keel("vm", "recover", vm, accept_loss=True, plan=plan, **options)
        raise AssertionError("a dry run must exit with 3")

    def dev(self, *arguments: object, **options: object) -> Any:
        """Runs `keel dev`: dev("kill", "h1", wipe=True), dev("partition", "h1", from_=["h2"])."""
        return keel("dev", "--dir", self.directory, *arguments, **options)

    def server(self, name: str) -> Json:
        """With its present state and pid."""
        return next(server for server in self.dev("status")["servers"] if server["name"] == name)

    def ip(self, server: str) -> str:
        return str(self.servers[server]["address"]).rpartition(":")[0]

    def gateway(self, host: str) -> str:
        return f"{self.ip(host)}:7402"

    def add_settings(self, tables: str, check: str = "/readyz") -> None:
        """Adds them to every host's keeld.toml, restarts the hosts, and waits until they pass the check."""
        for host in self.hosts:
            with open(self.directory / "servers" / host / "keeld.toml", "a") as settings:
                settings.write(tables)
        self.dev("restart", *self.hosts)
        for host in self.hosts:
            wait_for(lambda: self.call("GET", check, via=[host]).status == 200, f"{host} to be ready")

    def clone(self, host: str, **options: object) -> Json:
        """Takes the options of `keel dev clone`. Gives the new server, with the `fault` that made it."""
        made = self.dev("clone", host, **options)
        self.servers[made["clone"]["name"]] = made["clone"]
        return dict(made["clone"], fault=made["fault"])

    def lease_leader(self, other_than: str = "") -> str:
        def leader() -> str | None:
            name: str | None = self.dev("status")["lease_leader"]
            return None if name == other_than else name
        return wait_for(leader, "a leader of the lease store")

    def api(self, hosts: Sequence[str] = (), patience: float = 0.5) -> Api:
        return Api([self.servers[host]["address"] for host in hosts or self.hosts], self.tls, patience)

    def call(self, method: str, target: str, body: bytes = b"", via: Sequence[str] = (),
             patience: float = 2, timeout: float = 30) -> Response:
        """Asks the first of these hosts, or of all, that answers."""
        with closing(self.api(via, patience)) as api:
            return api.call(method, target, body, timeout)

    def get(self, target: str, via: Sequence[str] = (), patience: float = 2) -> Any:
        response = self.call("GET", target, via=via, patience=patience)
        assert response.status == 200, response.body
        return json.loads(response.body)

    def metric(self, host: str, name: str) -> float:
        lines = self.call("GET", "/metrics", via=[host]).body.decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(name + " "))

    def create_vm(self, name: str, guest: str = "settle", memory_mib: int = 16, disk_mib: int = 0,
                  args: Sequence[str] = (), hosts: Sequence[str] = (), **declared: str) -> Json:
        """Runs a program from build/guests, and returns the VM once it is protected.

        It may be declared as in the API, with kind="worker" or safe_to_end="between-requests".
        """
        query = {"memory_mib": memory_mib, "disk_mib": disk_mib, "args": json.dumps(list(args)), **declared}
        query |= {"hosts": ",".join(hosts)} if hosts else {}
        program = (BUILD / "guests" / guest).read_bytes()
        response = self.call("PUT", f"/v1/vms/{name}?{urlencode(query)}", program, patience=30)
        assert response.status in (200, 201), response.body
        return self.wait_until_protected(name)

    def vm(self, name: str, via: Sequence[str] = ()) -> Json:
        return dict(self.get(f"/v1/vms/{name}", via))

    def wait_for_vm(self, name: str, condition: Callable[[Json], object], via: Sequence[str] = (),
                    timeout: float = 30) -> Json:
        try:
            return wait_for(lambda: vm if condition(vm := self.vm(name, via)) else None, name, timeout)
        except TimeoutError as error:
            raise TimeoutError(f"{error}, which is {self.vm(name, via)}") from None

    def wait_until_protected(self, name: str, via: Sequence[str] = (), timeout: float = 60) -> Json:
        return self.wait_for_vm(name, lambda vm: vm["state"] == "running" and vm["protected"], via, timeout)

    def send(self, vm: str, request: str, via: Sequence[str] = (), patience: float = 0.5,
             timeout: float = 30) -> str:
        """Gets the guest's reply to a new request."""
        target = f"/v1/vms/{vm}/inbox/harness/{next(self.numbers)}"
        response = self.call("PUT", target, request.encode(), via, patience, timeout)
        assert response.status == 200, response.body
        return response.body.decode()

    def events(self, **wanted: object) -> list[Json]:
        """From all hosts' logs, in order of time, such as events(kind="claimed", detail="failover")."""
        logs = [Path(self.servers[host]["events"]).read_text() for host in self.hosts]
        events = [json.loads(line) for log in logs for line in log.split("\n")[:-1]]
        return sorted((e for e in events if wanted.items() <= e.items()), key=lambda e: int(e["time_ns"]))

    def bank(self, command: str, **options: object) -> str:
        """Runs `keel-bank` as this cluster's operator."""
        tls = {"ca": "ca.pem", "cert": "certificate.pem", "key": "key.pem"}
        options |= {flag: self.directory / file for flag, file in tls.items()}
        options["bank"] = self.servers["bank"]["address"]
        return run(BUILD / "bin/keel-bank", command, *flags(options))

    def audit(self) -> list[Json]:
        """The bank's audit log."""
        return [json.loads(line) for line in self.bank("audit").splitlines()]
