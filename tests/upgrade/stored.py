"""What earlier releases have left, for the tests that go on from it.

A *past* is a function that uses a release's programs, and the folder that it leaves. The releases that
upgrade one host at a time run their pasts each time. Those of the others come from the archive, so a change
to one of these functions has no effect until scripts/make-stored-data has run.
"""

import fcntl
import itertools
import json
import os
import re
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import pytest

from harness import BUILD
from harness.cluster import run
from upgrade import archive
from upgrade.servers import HOSTS, Site, init_disks, init_folders, released_build

ROOT = Path(__file__).parents[2]
LEVELS = {"0.6.0": 8, "0.7.0": 9}  # Of the releases that upgrade one host at a time.
OLDEST_ROLLING = min(LEVELS)
from_each_rolling = pytest.mark.parametrize("site", LEVELS, indirect=True)
# With this, every release is built and run, and each past is kept there instead of in the archive.
FRESH = Path(os.environ["KEEL_FRESH_PASTS"]) if "KEEL_FRESH_PASTS" in os.environ else None
on_demand = pytest.mark.skipif(not FRESH, reason="runs an earlier release: see scripts/make-stored-data")


def fetch(name: str, release: str, make: Callable[[Path, Path], object], to: Path) -> Path:
    """Fills `to` with what make(the release's build, a folder) leaves."""
    name = f"{release}-{name}"
    to.mkdir(exist_ok=True)
    if release in LEVELS:
        make(released_build(release), to)
        return to
    if not FRESH:
        archive.unpack(name, to)
    else:
        with open(FRESH / f"{name}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not (FRESH / name).exists():
                (made := to.with_name(f"{to.name}-made")).mkdir()
                make(released_build(release), made)
                archive.prolong_certificates(made)
                archive.copy(made, FRESH / name)
                shutil.rmtree(made)
        archive.copy(FRESH / name, to)
    archive.settle_in(to)
    return to


def released_client(release: str, folder: Path) -> Path:
    """The folder that has that release's Python package."""
    def make(build: Path, to: Path) -> None:
        shutil.copytree(build / "python/keel_client", to / "keel_client",
                        ignore=shutil.ignore_patterns("__pycache__"))
    to = folder / f"client-{release}"
    return to if to.exists() else fetch("client", release, make, to)


def guest(folder: Path, name: str, build: Path = BUILD) -> Path:
    """A test gets the very file that its past had, since a release is known by its digest."""
    path = folder / "guests" / name
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        source = ROOT / "tests/guests" / f"{name}.c"
        if FRESH and source.exists():  # With glibc, it would be 20 times as large, in many copies.
            run(Path("musl-gcc"), "-static", "-Os", "-s", f"-I{ROOT}/include", "-o", path, source)
        else:
            run(Path("strip"), "-o", path, build / "guests" / name)
    return path


def drop_what_is_no_data(directory: Path) -> None:
    for file in list(directory.glob("servers/**/*")):
        if file.is_socket() or file.name == "output.log" or file.match("wal/*.tmp"):
            file.unlink()
    for events in directory.glob("servers/*/log/events.jsonl"):
        events.write_text("")


class Past(NamedTuple):
    """live(site, folder, *arguments) uses a running cluster, and may give notes for the test, as JSON."""
    live: Callable[..., Any]
    release: str
    arguments: tuple[Any, ...]

    def name(self) -> str:
        return "-".join([self.live.__name__, *re.findall(r"[\w.]+", str(self.arguments))])

    def make(self, build: Path, folder: Path) -> None:
        """At its end every server crashes."""
        # A release's clusters share their certificates, which would not compress.
        fetch("folders", self.release, lambda its, to: init_folders(its / "bin/keel", to / "prod"), folder)
        init_disks(build / "bin/keeld", folder / "prod")
        with Site.open(folder / "prod", build) as site:
            site.start_all()
            notes = self.live(site, folder, *self.arguments)
            site.crash(*site.processes)
        drop_what_is_no_data(folder / "prod")
        (folder / "notes.json").write_text(json.dumps([notes, next(site.cluster.numbers)]))

    def restore(self, folder: Path) -> None:
        fetch(self.name(), self.release, self.make, folder)

    @staticmethod
    def recall(site: Site, folder: Path) -> None:
        site.notes, number = json.loads((folder / "notes.json").read_text())
        site.cluster.numbers = itertools.count(number)


def after(live: Callable[..., Any], *cases: str | tuple[Any, ...]) -> pytest.MarkDecorator:
    """The test runs once for each case, which is a release, or a release and the arguments of `live`."""
    pasts = [Past(live, case, ()) if isinstance(case, str) else Past(live, case[0], case[1:])
             for case in cases]
    return pytest.mark.parametrize("past", pasts, ids=[f"{past.release}-{past.name()}" for past in pasts])


def upgrade_together(site: Site, build: Path = BUILD) -> None:
    site.crash(*HOSTS)
    site.build, site.installed = build, {}
    site.start(*HOSTS)
    assert all(map(site.await_start, HOSTS))
