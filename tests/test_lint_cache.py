"""scripts/tidy.py skips a file only if nothing that clang-tidy reads has changed."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(not shutil.which("clang-tidy-16"), reason="needs scripts/setup lint")

TIDY = Path(__file__).parents[1] / "scripts/tidy.py"
COMMANDS = "build/compile_commands.json"
FILES = {
    ".clang-tidy": "Checks: '-*,modernize-use-nullptr,bugprone-macro-parentheses'\n"
                   "WarningsAsErrors: '*'\nHeaderFilterRegex: '/src/'\n",
    "src/a.cc": '#include "a.h"\n#include "b.h"\ntypedef int Number;\n'
                '#ifdef BAD\nint* bad = 0;\n#endif\n'
                '#ifdef __clang_analyzer__\n#include "analyzed.h"\n#endif\n',
    "src/a.h": "int* excused = 0;  // NOLINT\n#define UNUSED(x) ((x) + 1)\n",
    "src/analyzed.h": "int* analyzed = nullptr;\n",
    "include/b.h": "int* filtered = 0;\n",
}


@pytest.fixture
def check(tmp_path):
    """check(FOLDER, FILE, OLD, NEW) gives the last line about a new checkout with that edit."""
    def run(folder, file="src/a.cc", old="", new=""):
        root = tmp_path / folder
        files = FILES | {COMMANDS: json.dumps([{
            "directory": f"{root}/build", "file": f"{root}/src/a.cc",
            "command": f"c++ -DGOOD -I{root}/include -o a.o -c {root}/src/a.cc"}])}
        files[file] = files[file].replace(old, new)
        for name, text in files.items():
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            (root / name).write_text(text)
        done = subprocess.run([sys.executable, TIDY, "build", tmp_path / "cache", "1", "src/a.cc"], cwd=root,
                              stdout=subprocess.PIPE, text=True)
        assert (done.returncode == 0) == done.stdout.endswith(" 0 refused\n")
        return done.stdout.splitlines()[-1]
    assert run("first").endswith("0 known to be clean, 0 refused")
    return run


def test_a_checkout_in_another_folder_is_not_checked_again(check):
    assert check("second").endswith("1 known to be clean, 0 refused")


def test_a_checkout_whose_path_lets_more_headers_through_the_filter_is_checked(check):
    assert check("src/second").endswith("1 refused")


@pytest.mark.parametrize("file, old, new", [
    ("src/a.h", "NOLINT", "No excuse"),
    ("src/a.h", "((x) + 1)", "x + 1"),
    ("src/a.h", "int*", '#include "missing.h"\nint*'),
    ("src/analyzed.h", "nullptr", "0"),
    (COMMANDS, "-DGOOD", "-DBAD"),
    (".clang-tidy", "-*,", "-*,modernize-use-using,"),
], ids=["comment", "unused-macro", "missing-header", "analyzers-header", "flag", "configuration"])
def test_a_change_is_found_each_time(check, file, old, new):
    for _ in range(2):
        assert check("first", file, old, new).endswith("1 refused")
