"""Reads the manual's pages, for the tests that hold them against the programs."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
FENCED = re.compile(r"^```(\w*)\n(.*?)^```$", re.S | re.M)


def pages(*places):
    """The Markdown files at or below these paths, relative to the checkout."""
    return [str(page.relative_to(ROOT)) for place in places
            for page in ([ROOT / place] if place.endswith(".md") else sorted((ROOT / place).rglob("*.md")))]


USERS_PAGES = pages("docs/guide", "docs/operations")


def blocks(page, *languages):
    return [text for language, text in FENCED.findall((ROOT / page).read_text()) if language in languages]


def prose(page):
    return FENCED.sub("", (ROOT / page).read_text())


def scripts(page):
    """Each shell block, and the commands of each block that shows output too."""
    return ["".join(re.findall(r"^\$ (.*\n)", text, re.M)) or text for text in blocks(page, "sh", "console")]
