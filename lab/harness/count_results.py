"""Prints the failures in the JUnit files given, and sums them up. A missing file is a failure."""

import re
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

MOST_IN_FULL = 5
LAST_LINES = 60
REASON_LINES = 6


def outcome(case: ElementTree.Element) -> str:
    details = {child.tag for child in case}
    if details & {"failure", "error"}:
        return "failed"
    if case.find("skipped[@type='pytest.xfail']") is not None:
        return "failed as expected"
    return "skipped" if "skipped" in details else "passed"


def indented(case: ElementTree.Element, lines: list[str]) -> str:
    title = f"FAILED {case.get('classname')} {case.get('name')}"
    return "\n    ".join([title, *(line[:300] for line in lines)])


def in_full(case: ElementTree.Element) -> str:
    return indented(case, [line for child in case if child.tag in ("failure", "error", "system-out")
                           for line in (child.text or "").splitlines()[-LAST_LINES:]])


def in_short(case: ElementTree.Element) -> str:
    """The reason, the line of the test, and where the logs are."""
    lines: list[str] = []
    for child in case:
        text = child.text or ""
        if child.tag in ("failure", "error"):
            lines += child.get("message", "").splitlines()[:REASON_LINES]
            lines += re.findall(r"(?m)^tests/\S+\.py:\d+: .*", text)[:1]
            lines += re.findall(r"(?m)^The logs are in .*", text)
        elif child.tag == "system-out":  # Of a unit test.
            lines += re.findall(r"(?ms)^\S+: Failure$.*|\Z", text)[0].splitlines()[:REASON_LINES]
    return indented(case, lines)


def main() -> None:
    reports = list(map(Path, sys.argv[1:]))
    missing = [report for report in reports if not report.exists()]
    cases = [case for report in reports if report not in missing
             for case in ElementTree.parse(report).iter("testcase")]
    failed = [case for case in cases if outcome(case) == "failed"]
    counts = Counter(map(outcome, cases)) + Counter(failed=len(missing))
    # A long log may be read only at its end.
    for case in failed[:MOST_IN_FULL]:
        print(in_full(case))
    print("== Results")
    for case in failed:
        print(in_short(case))
    for report in missing:
        print(f"FAILED: there is no {report.name}")
    for other in "skipped", "failed as expected":
        if counts[other]:
            print(f"{other.capitalize()}: {counts[other]}")
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
