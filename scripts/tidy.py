"""Runs clang-tidy on each file, unless the very same input has passed before, in any checkout.

    tidy.py BUILD CACHE JOBS FILE...
"""

import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIDY = "clang-tidy-16"
# The compile commands are GCC's.
EXTRA_FLAGS = ["-Wno-unknown-warning-option", "-Qunused-arguments", "-fno-caret-diagnostics"]
# Unlike plain -E, this keeps the comments, the macros and the layout, all of which some check reads.
EXPAND_INCLUDES = ["-E", "-frewrite-includes", "-Xclang", "-setup-static-analyzer", "-o", "-"]


def output(*command: str | Path, folder: str = ".") -> bytes:
    return subprocess.run(command, cwd=folder, capture_output=True, check=True).stdout


class Checker:
    def __init__(self, build: Path, cache: Path) -> None:
        self.cache = cache
        self.tidy = [TIDY, "-p", str(build), "--quiet", *(f"--extra-arg={flag}" for flag in EXTRA_FLAGS)]
        self.folders = {b"@build": build, b"@source": Path.cwd()}
        self.commands: defaultdict[Path, list[dict[str, str]]] = defaultdict(list)
        for entry in json.loads((build / "compile_commands.json").read_text()):
            self.commands[Path(entry["file"]).resolve()].append(entry)
        # Debian's revisions of one version differ only in the program's date.
        built = os.stat(shutil.which(TIDY) or TIDY).st_mtime_ns
        self.tools = output(TIDY, "--version") + str(built).encode() + Path(__file__).read_bytes()

    def portable(self, text: bytes, before: bytes = b"") -> bytes:
        """Takes this checkout's place out of the paths that follow `before`."""
        for name, folder in self.folders.items():
            text = text.replace(before + bytes(folder), before + name)
        return text

    def key(self, file: Path) -> str | None:
        """A hash of all that the verdict depends on, or None if that is not known."""
        if file not in self.commands:
            return None  # clang-tidy guesses this file's flags.
        configuration = output(*self.tidy, "--dump-config", file)
        parts = [self.tools, configuration]
        # The filter sees whole paths, so a checkout under some src/ has more of its headers checked.
        for pattern in re.findall(rb"(?m)^HeaderFilterRegex: *'(.*)'$", configuration):
            parts.append(bytes(bool(re.search(pattern, bytes(f / "a.h"))) for f in self.folders.values()))
        for entry in self.commands[file]:
            compiler = "clang-16" if file.suffix == ".c" else "clang++-16"
            flags = shlex.split(entry["command"])[1:]
            text = output(compiler, *flags, *EXTRA_FLAGS, *EXPAND_INCLUDES, folder=entry["directory"])
            parts += [self.portable(entry["command"].encode()), self.portable(text, before=b' "')]
        return hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in parts)).hexdigest()

    def record_of(self, file: Path) -> Path | None:
        try:
            key = self.key(file)
        except subprocess.CalledProcessError:
            return None  # clang-tidy will say what is wrong.
        return self.cache / key if key else None

    def check(self, file: Path) -> str:
        record = self.record_of(file)
        if record and record.exists():
            return "known"
        done = subprocess.run([*self.tidy, file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if done.returncode != 0:
            print(f"{done.stdout.decode(errors='replace')}{TIDY} failed on {file}", flush=True)
            return "refused"
        if record and record == self.record_of(file):  # Somebody may have edited it meanwhile.
            record.touch()
        return "clean"


def main(build: str, cache: str, jobs: str, *names: str) -> bool:
    Path(cache).mkdir(parents=True, exist_ok=True)
    checker = Checker(Path(build).absolute(), Path(cache))
    # The largest first, so that no core is left with a long one at the end.
    files = sorted((Path(name).resolve() for name in names), key=os.path.getsize, reverse=True)
    with ThreadPoolExecutor(int(jobs)) as pool:
        verdicts = Counter(pool.map(checker.check, files))
    print(f"{TIDY}: {len(files)} files, {verdicts['known']} known to be clean, {verdicts['refused']} refused")
    return not verdicts["refused"]


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
