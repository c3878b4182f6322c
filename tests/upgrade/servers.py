"""Servers that run from the folders of the released `keel init`, under either build's programs."""

import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any

from harness import Cluster, network, wait_for
from harness.api import Api
from harness.cluster import WITH_CORES, run
from harness.processes import stat_fields
from keel_client import KeelError
from post_mortem import watching

H1, H2, H3, H4 = HOSTS = [f"h{n}" for n in range(1, 5)]
ADDRESSES = {host: f"127.0.9.{n}:7401" for n, host in enumerate(HOSTS, 1)} | {"bank": "127.0.9.20:7500"}
SERVERS = ["lease", "bank", *HOSTS]
PLACES = ("--hosts", f"{H2},{H3},{H1}", "--timeout", 120)
OWN_TABLES = "\n# The test's own:\n"


def released_build(version: str) -> Path:
    return Path(run(Path(__file__).parents[2] / "scripts/build-released", version, timeout=3600).strip())


def init_folders(keel: Path, directory: Path) -> None:
    hosts = "".join(f'[[host]]\nname = "{host}"\nrack = "r{n}"\naddress = "127.0.9.{n}"\n'
                    for n, host in enumerate(HOSTS, 1))
    description = directory.with_suffix(".toml")
    description.write_text(f'name = "prod"\n{hosts}[bank]\naddress = "127.0.9.20"\n'
                           '[[lease_member]]\nname = "lease"\nrack = "r1"\naddress = "127.0.9.10"\n'
                           '[capacity]\nmemory_mib = 65536\ndisk_mib = 65536\n')
    run(keel, "init", description, "--dir", directory)


def init_disks(keeld: Path, directory: Path) -> None:
    if "init-disk" in run(keeld, "--help"):
        for host in HOSTS:
            run(keeld, "init-disk", "--config", directory / "servers" / host / "keeld.toml")


def write_folders(keel: Path, directory: Path) -> None:
    init_folders(keel, directory)
    init_disks(keel.with_name("keeld"), directory)


def members_of(group: int) -> list[int]:
    processes = {int(folder.name): stat_fields(int(folder.name)) for folder in Path("/proc").glob("[0-9]*")}
    return [pid for pid, stat in processes.items() if stat and stat[0] != "Z" and int(stat[2]) == group]


def files_in_ram(group: int) -> set[str]:
    """That a host keeps for its next start."""
    files = set()
    for pid in members_of(group):
        with suppress(OSError):
            files.update(re.findall(r"/dev/shm/keel-\w+-\w+", Path(f"/proc/{pid}/maps").read_text()))
    return files


class Site:
    def __init__(self, directory: Path, build: Path) -> None:
        self.directory = directory
        self.build = build
        self.installed: dict[str, Path] = {}  # For the servers that have another build.
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.in_ram: dict[str, set[str]] = {server: set() for server in SERVERS}
        self.notes: Any = None  # That its past has left.
        servers = [{"name": name, "kind": "host" if name in HOSTS else name, "address": address,
                    "events": self.folder(name) / "log/events.jsonl"} for name, address in ADDRESSES.items()]
        self.cluster = Cluster(directory, {"profile": directory / "profile.toml", "servers": servers})

    @classmethod
    @contextmanager
    def open(cls, directory: Path, build: Path) -> Iterator["Site"]:
        """Whatever still runs at the end of the block crashes."""
        with network.fresh_network() if network.permitted() else nullcontext():
            site = cls(directory, build)
            try:
                with watching(site.cluster):
                    yield site
            finally:
                site.crash(*site.processes)
                site.empty_ram(*SERVERS)

    def folder(self, server: str) -> Path:
        return self.directory / "servers" / server

    def keel(self, *arguments: object) -> str:
        return run(self.build / "bin/keel", "--profile", self.cluster.profile, *arguments)

    def start(self, *servers: str, under: Sequence[str] = ()) -> None:
        for server in servers:
            build = self.installed.get(server, self.build)
            with open(self.folder(server) / "output.log", "a") as log:
                self.processes[server] = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "KILL", *WITH_CORES, *under, str(self.folder(server) / "run")],
                    stdout=log, stderr=log, start_new_session=True,
                    env=os.environ | {"PATH": f"{build}/bin:{os.environ['PATH']}"})

    def configure(self, tables: str = "", gateways: bool = False) -> None:
        """The tables replace those of the last call. Hosts that are running are restarted."""
        for host in HOSTS:
            settings = self.folder(host) / "keeld.toml"
            text = settings.read_text().partition(OWN_TABLES)[0]
            if gateways and "gateway_address" not in text:
                text = f'gateway_address = "{self.cluster.gateway(host)}"\n{text}'
            settings.write_text(text + OWN_TABLES + tables)
            if host in self.processes:
                self.stop(host)
                self.start(host)
                assert self.await_start(host)

    def trouble(self, host: str) -> str:
        """What it says of its readiness."""
        with closing(Api([ADDRESSES[host]], self.cluster.tls, 2)) as api, suppress(KeelError):
            return api.once("GET", "/readyz").body.decode()
        return ""

    def serves(self, server: str) -> bool:
        with closing(Api([ADDRESSES[server]], self.cluster.tls, 2)) as api, suppress(TimeoutError):
            return api.call("GET", "/readyz" if server in HOSTS else "/v1/ping", timeout=0).status == 200
        return False

    def await_start(self, server: str) -> bool:
        """False if it ends before it serves."""
        process = self.processes[server]
        wait_for(lambda: process.poll() is not None or self.serves(server), f"{server} to start", 120)
        return process.poll() is None

    def start_all(self) -> None:
        self.start(*SERVERS)
        for server in ADDRESSES:
            assert self.await_start(server), (self.folder(server) / "output.log").read_text()[-2000:]

    def stop(self, server: str) -> None:
        """As systemd would."""
        self.in_ram[server] |= files_in_ram(self.processes[server].pid)
        self.processes[server].terminate()
        assert self.processes[server].wait(120) == 0
        del self.processes[server]

    def crash(self, *servers: str) -> None:
        """All at one instant, leaving only their disks."""
        ending = {server: self.processes.pop(server) for server in servers}

        def send(number: int) -> None:
            for process in ending.values():
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, number)

        send(signal.SIGSTOP)
        for server, process in ending.items():
            self.in_ram[server] |= files_in_ram(process.pid)
        send(signal.SIGKILL)
        for process in ending.values():
            process.wait()
            wait_for(lambda: not members_of(process.pid), "a server to end")
        self.empty_ram(*servers)

    def empty_ram(self, *servers: str) -> None:
        for server in servers:
            for file in self.in_ram[server]:
                Path(file).unlink(missing_ok=True)


def erase_data(directory: Path) -> None:
    for data in directory.glob("servers/*/data"):
        shutil.rmtree(data)
