"""Builds the simulator with each mutation, and looks for a check that fails. tests/mutations/run starts this.

Only the files that a patch affects are compiled again. They come before the build's libraries on the link
line, and so take the place of their originals. The checkout and its build stay as they are.
"""

import argparse
import json
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
RECORD = HERE / "caught-by.txt"
OF_PROMISES = HERE / "promises.txt"
SOURCES = ["src", "lab"]
SIMULATOR = "bin/keel-sim"
SCENARIOS = "test/sim_test"
SEEDS = 5000
SEEDS_AT_ONCE = 100
SHARDS = 16

Command = list[str]


@dataclass
class Failure:
    check: str  # A seed's number or a scenario's name.
    text: str


def seeds(first: int, count: int) -> Command:
    return [SIMULATOR, f"--first={first}", f"--seeds={count}", "--jobs=1", "--max-failures=1"]


def scenarios(names: str, shard: int = 0, shards: int = 1) -> Command:
    # A mutant may loop for ever. The limit is on processor time, so a busy machine catches nothing.
    return ["env", f"GTEST_SHARD_INDEX={shard}", f"GTEST_TOTAL_SHARDS={shards}", "prlimit", "--cpu=600",
            SCENARIOS, f"--gtest_filter={names}", "--gtest_fail_fast"]


def only(check: str) -> Command:
    return seeds(int(check), 1) if check.isdigit() else scenarios(check)


class Checks:
    """The seeds and the scenarios, in an order that finds a failure soon."""

    def __init__(self, pool: ThreadPoolExecutor) -> None:
        self.pool = pool
        self.took_ms: dict[str, int] = {}  # By each scenario that has passed.
        self.rounds = [[scenarios("-Fleet.*:Sweep.*:Trial.*", shard, SHARDS) for shard in range(SHARDS)],
                       [seeds(first, SEEDS_AT_ONCE) for first in range(1, SEEDS, SEEDS_AT_ONCE)]]

    def put_quickest_first(self) -> None:
        """Scenarios come before most seeds, since any change to the source redraws the seeds."""
        names = sorted(self.took_ms, key=self.took_ms.__getitem__)
        quick, slow = names[:len(names) * 3 // 4], names[len(names) * 3 // 4:]
        early, *late = self.rounds[-1]
        self.rounds = [[early], [scenarios(":".join(quick))],
                       [scenarios(":".join(slow[shard::SHARDS])) for shard in range(SHARDS)], late]

    def first_failure(self, folder: Path, last_catch: str | None = None) -> Failure | None:
        for commands in [[only(last_catch)] if last_catch else [], *self.rounds]:
            if failure := self.first_among(commands, folder):
                return failure
        return None

    def first_among(self, commands: list[Command], folder: Path) -> Failure | None:
        runs = [self.pool.submit(self.run, command, folder) for command in commands]
        failure = next(filter(None, (run.result() for run in runs)), None)
        wait([run for run in runs if not run.cancel()])
        return failure

    def run(self, command: Command, folder: Path) -> Failure | None:
        ran = subprocess.run(command, cwd=folder, capture_output=True, text=True, errors="replace")
        if ran.returncode == 0:
            for name, ms in re.findall(r"^\[ +OK \] (\S+) \((\d+) ms", ran.stdout, re.MULTILINE):
                self.took_ms[name] = int(ms)
            return None
        if command[0] == SIMULATOR and (seed := re.search(r"^seed (\d+): .*", ran.stdout, re.MULTILINE)):
            return Failure(seed[1], seed[0])
        until_failure = ran.stdout.partition("[  FAILED  ]")[0]  # Or until a crash.
        if begun := re.findall(r"^\[ RUN +\] (\S+)", until_failure, re.MULTILINE):
            return Failure(begun[-1], f"scenario {begun[-1]}")
        raise RuntimeError(f"{shlex.join(command)} could not run: {ran.stderr}")


def output_of(command: Command, folder: Path) -> str:
    return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout


def target_of(command: Command) -> str:
    return command[command.index("-o") + 1]


class Workshop:
    """Makes and tries mutants. All of them share one pool of jobs."""

    def __init__(self, build: Path, jobs: int) -> None:
        self.build = build
        self.pool = ThreadPoolExecutor(jobs)
        self.checks = Checks(self.pool)
        # As the build's commands spell it, which may be through a symbolic link.
        self.root = re.findall(r"CMAKE_HOME_DIRECTORY:\w+=(.*)", (build / "CMakeCache.txt").read_text())[0]
        entries = json.loads((build / "compile_commands.json").read_text())
        self.compiles = {target_of(line): line for line in (shlex.split(e["command"]) for e in entries)}
        self.objects = {program: self.compiles.keys() & self.ninja("inputs", program).splitlines()
                        for program in (SIMULATOR, SCENARIOS)}
        self.sources = {name: self.sources_of(name) for name in set().union(*self.objects.values())}

    def ninja(self, *tool: str) -> str:
        return output_of(["ninja", "-t", *tool], self.build)

    def sources_of(self, name: str) -> set[Path]:
        files = (line.strip() for line in self.ninja("deps", name).splitlines()[1:])
        return {(self.build / file).resolve() for file in files if not file.startswith("/usr/include/")}

    def affected_by(self, mutation: str) -> set[str]:
        patched = re.findall(r"^\+\+\+ b/(\S+)", (HERE / f"{mutation}.patch").read_text(), re.MULTILINE)
        files = {Path(self.root, file).resolve() for file in patched}
        return {name for name, sources in self.sources.items() if sources & files}

    def compile(self, name: str, folder: Path) -> None:
        command = [str(folder / name) if word == name else word for word in self.compiles[name]]
        for top in SOURCES:
            command = [word.replace(f"{self.root}/{top}", f"{folder}/{top}") for word in command]
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        output_of([*command, "-w"], self.build)  # A patch may leave a variable unused.

    def link(self, program: str, changed: set[str], folder: Path) -> None:
        words = shlex.split(self.ninja("commands", "-s", program))
        linker, *rest = [str(folder / word) if word == program else word
                         for word in words if word not in {":", "&&", *changed}]
        mutated = [str(folder / name) for name in sorted(changed & self.objects[program])]
        (folder / program).parent.mkdir()
        output_of([linker, *mutated, *rest], self.build)

    def catch(self, mutation: str, last_catch: str | None) -> Failure | None:
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(scratch)
            for top in SOURCES:
                shutil.copytree(Path(self.root, top), folder / top)
            output_of(["patch", "--fuzz=0", "--strip=1", f"--input={HERE / mutation}.patch"], folder)
            changed = self.affected_by(mutation)
            list(self.pool.map(lambda name: self.compile(name, folder), changed))
            list(self.pool.map(lambda program: self.link(program, changed, folder), self.objects))
            failure = self.checks.first_failure(folder, last_catch)
        print(f"{mutation:32}{failure.text if failure else 'NOT CAUGHT'}\n", end="", flush=True)
        return failure


def report_unpatched(failure: Failure) -> int:
    print(f"The source fails with no patch: {failure.text}", file=sys.stderr)
    return 2


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/mutations/run")
    parser.add_argument("--build", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("--record", action="store_true")
    parser.add_argument("--promises", action="store_true")
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("names", nargs="*")
    options = parser.parse_args()
    known = sorted(patch.stem for patch in HERE.glob("*.patch"))
    names = options.names or known
    if options.promises:
        names = re.findall(r"^[\w-]+$", OF_PROMISES.read_text(), re.MULTILINE)
    if unknown := set(names).difference(known):
        parser.error(f"there is no mutation {min(unknown)}")
    caught_by = dict(line.split() for line in RECORD.read_text().splitlines())

    workshop = Workshop(options.build, options.jobs)
    if not options.quick:
        if failure := workshop.checks.first_failure(options.build):
            return report_unpatched(failure)
        workshop.checks.put_quickest_first()
    with ThreadPoolExecutor(options.jobs) as mutants:
        failures = list(mutants.map(lambda name: workshop.catch(name, caught_by.get(name)), names))
    catches = [only(check) for check in {failure.check for failure in failures if failure}]
    if options.quick and (failure := workshop.checks.first_among(catches, options.build)):
        return report_unpatched(failure)
    if options.record:
        caught_by |= {name: failure.check for name, failure in zip(names, failures) if failure}
        RECORD.write_text("".join(f"{name} {caught_by[name]}\n" for name in known if name in caught_by))
    print(f"{len(names)} mutations, {failures.count(None)} not caught")
    return 0 if all(failures) else 1


if __name__ == "__main__":
    sys.exit(main())
