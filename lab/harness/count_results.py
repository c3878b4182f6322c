"""Prints one line that sums up the JUnit files given. A missing file counts as a failure."""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def outcome(case: ElementTree.Element) -> str:
    details = {child.tag for child in case}
    if details & {"failure", "error"}:
        return "failed"
    if case.find("skipped[@type='pytest.xfail']") is not None:
        return "failed as expected"
    return "skipped" if "skipped" in details else "passed"


def main() -> None:
    counts: Counter[str] = Counter()
    for report in map(Path, sys.argv[1:]):
        if report.exists():
            counts.update(map(outcome, ElementTree.parse(report).iter("testcase")))
        else:
            counts["failed"] += 1
    for other in "skipped", "failed as expected":
        if counts[other]:
            print(f"{other.capitalize()}: {counts[other]}")
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
