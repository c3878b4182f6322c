"""Numbers the private names that several files of a folder define, so that they compile as one.

    private_names.py FOLDER...

scripts/build-released runs it on a copy of a released commit. Headers take most of a compiler's time.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

PRIVATE = re.compile(r"^namespace \{$.*?^\}  // namespace$", re.MULTILINE | re.DOTALL)
DEFINITION = re.compile(r"^(?:struct|class) (\w+) [{:f]|^constexpr [^=(]* (k\w+) ?[={]"
                        r"|^\S+ (list|remove|describe_loss|lacks_primary)\(", re.MULTILINE)


def rename(file: Path, name: str, new: str) -> None:
    string_or_name = rf'"(?:\\.|[^"\\\n])*"|#include.*|(?<!::)(?<!->)(?<!\.)\b({name})\b'
    file.write_text(re.sub(string_or_name, lambda found: new if found[1] else found[0], file.read_text()))


def separate(folder: Path) -> None:
    definers: defaultdict[str, set[Path]] = defaultdict(set)
    for file in folder.rglob("*.cc"):
        if not file.stem.endswith(("_test", "_fuzz")):
            for found in DEFINITION.finditer("\n".join(PRIVATE.findall(file.read_text()))):
                definers[found[found.lastindex or 0]].add(file)
    for name, files in definers.items():
        for number, file in enumerate(sorted(files) if len(files) > 1 else []):
            rename(file, name, f"{name}{number}")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        separate(Path(argument))
