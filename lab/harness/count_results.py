"""Prints the failures in the JUnit files given, and sums them up. A missing file is a failure."""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

LAST_LINES = 15


def outcome(case: ElementTree.Element) -> str:
    details = {child.tag for child in case}
    if details & {"failure", "error"}:
        return "failed"
    if case.find("skipped[@type='pytest.xfail']") is not None:
        return "failed as expected"
    return "skipped" if "skipped" in details else "passed"


def describe(case: ElementTree.Element) -> str:
    """A long log may be read only at its end, so this repeats the last lines of what failed."""
    lines = [line[:300] for child in case if child.tag in ("failure", "error", "system-out")
             for line in (child.text or "").splitlines()[-LAST_LINES:]]
    return "\n    ".join([f"FAILED {case.get('classname')} {case.get('name')}", *lines])


def main() -> None:
    counts: Counter[str] = Counter()
    for report in map(Path, sys.argv[1:]):
        if report.exists():
            for case in ElementTree.parse(report).iter("testcase"):
                counts[outcome(case)] += 1
                if outcome(case) == "failed":
                    print(describe(case))
        else:
            print(f"FAILED: there is no {report.name}")
            counts["failed"] += 1
    for other in "skipped", "failed as expected":
        if counts[other]:
            print(f"{other.capitalize()}: {counts[other]}")
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
