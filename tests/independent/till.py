"""Runs guests/till.py as a user would, records what its clients get, and judges the record."""

import base64
import itertools
import shutil
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from fnmatch import fnmatch
from pathlib import Path

from harness import BUILD, Cluster, wait_for

TESTS = Path(__file__).parents[1]
ABANDONED = "abandoned"


class Till:
    def __init__(self, cluster: Cluster, folder: Path, name: str = "till") -> None:
        """The folder's `root` must have Python."""
        self.cluster, self.folder, self.name, self.root = cluster, folder, name, folder / "root"
        self.replies: dict[str, str] = {}
        self.owed: set[str] = set()
        self.numbers = itertools.count(1)
        shutil.copy(TESTS / "guests/till.py", self.root)

    def write_release(self, release: int, flaw: str = "") -> None:
        (self.root / "release").write_text(str(release))
        (self.folder / "token").write_text(str(release))
        (self.root / "flaw").unlink(missing_ok=True)
        if flaw:
            (self.root / "flaw").write_text(flaw)

    def keel(self, *words: object) -> int:
        command = [BUILD / "bin/keel", "--profile", self.cluster.profile, *words]
        return subprocess.run(list(map(str, command)), cwd=self.folder, timeout=300).returncode

    def apply(self, release: int, flaw: str = "", variables: str = "") -> int:
        self.write_release(release, flaw)
        (self.folder / "vms.toml").write_text(
            f'[[vm]]\nname = "{self.name}"\nroot = "root"\nprogram = "/usr/bin/python3"\nmemory = 128\n'
            f'args = ["/till.py"]\nhttp = 8080\nrestart = "on-failure"\nsecrets = {{TOKEN = "token"}}\n'
            'safe_to_end = "between-requests"\n'
            f'[vm.env]\nRELEASE = "{release}"\n{variables}\n')
        return self.keel("apply", "vms.toml", "--yes")

    def restart(self, release: int, flaw: str = "", *options: object) -> int:
        self.write_release(release, flaw)
        return self.keel("vm", "restart", self.name, "--program", "/usr/bin/python3", "--root", "root",
                         "--env", f"RELEASE={release}", "--secret", "TOKEN=token", *options)

    def ask(self, path: str, body: str = "", number: int = 0) -> str:
        target = f"/v1/vms/{self.name}/inbox/shop/{number or next(self.numbers)}?path={path}"
        with closing(self.cluster.api(patience=2)) as api:
            answer = api.call("PUT", target, body.encode(), timeout=200)
        if answer.status == 409 and b'"abandoned"' in answer.body:
            return ABANDONED
        head, _, text = answer.body.decode().partition("\r\n\r\n")
        assert answer.status == 200 and "Keel-Error" not in head, answer.body
        return text.strip()

    def pay(self, seconds: float = 0) -> str:
        """One in five is repeated, as by a client that lost the reply."""
        number = next(self.numbers)
        payment = f"{self.name}.{number}"
        reply = self.replies[payment] = self.ask(f"/pay/{payment}", str(seconds), number)
        assert number % 5 or self.ask(f"/pay/{payment}", str(seconds), number) == reply
        return reply

    def assert_runs(self, release: int) -> None:
        """Its files, its variables and its secret. It makes payments too."""
        assert self.ask("/") == f"{release}/{release}/{release}"
        assert self.pay().endswith(f" {release}/{release}/{release}")

    def crash(self) -> None:
        """The next program waits if, and only if, this one was owed outcomes. An operator notes them."""
        restarts = self.cluster.vm(self.name)["program"]["restarts"]
        assert self.ask("/crash") == ABANDONED
        vm = self.cluster.wait_for_vm(self.name, lambda vm: vm["program"]["restarts"] > restarts, timeout=200)
        listing = self.cluster.keel("vm", "swaps", self.name)
        owed = [swap for swap in listing["swaps"] if swap["program"] == "ended"]
        assert vm["held"] == bool(owed)
        self.owed |= {swap["key"] for swap in owed}
        if owed:
            self.cluster.keel("vm", "swaps", self.name, acknowledge=listing["through"])

    @contextmanager
    def under_load(self, clients: int = 12, seconds: float = 0) -> Iterator[None]:
        stop = threading.Event()

        def keep_paying() -> None:
            while not stop.wait(0.05):
                self.pay(seconds)

        with ThreadPoolExecutor(clients) as pool:
            running = [pool.submit(keep_paying) for _ in range(clients)]
            try:
                wait_for(lambda: len(self.replies) > 10, "the first payments", 60)
                yield
            finally:
                stop.set()
            for client in running:
                client.result()

    def abandoned(self) -> set[str]:
        return {payment for payment, reply in self.replies.copy().items() if reply == ABANDONED}

    def files(self, *paths: str) -> list[list[str]]:
        """Their lines, once a restart has made the program flush."""
        assert self.keel("vm", "restart", self.name, "--program", "/usr/bin/python3") == 0
        export = self.folder / "export"
        self.cluster.keel("vm", "export", self.name, export)
        texts = [subprocess.run(["/sbin/debugfs", "-R", f"cat {path}", str(export / "disk.img")], text=True,
                                capture_output=True, check=True).stdout for path in paths]
        shutil.rmtree(export)
        return [text.splitlines() for text in texts]

    def judge(self) -> None:
        ledger, accepted = self.files("/ledger", "/accepted")
        entries = self.cluster.audit()
        assert "resent" not in {entry["kind"] for entry in entries}
        bank = [f"{key} {200 if entry['swapped'] else 409} {base64.b64decode(entry['value']).decode()}"
                for entry in entries if entry["kind"] == "applied"
                if (key := base64.b64decode(entry["key"]).decode()).startswith(f"{self.name}.")]
        abandoned = self.abandoned()
        print(f"{len(self.replies)} payments, {len(abandoned)} abandoned, {len(bank)} at the bank")

        assert sorted(path[5:] for path in accepted if path.startswith("/pay/")) == sorted(self.replies)
        assert len({line.split()[0] for line in bank}) == len(bank)
        for key in self.owed:  # The list hides the secrets, which are digits.
            assert any(fnmatch(line, key.replace("*", "?") + " *") for line in bank), key
        assert Counter(ledger) <= Counter(bank)
        confirmed = sorted(reply for reply in self.replies.values() if reply not in ("", ABANDONED))
        for lines in (bank, ledger):
            assert sorted(line for line in lines if line.split()[0] not in abandoned) == confirmed
