"""The mark of a test that shows one of the known issues."""

import pytest

from harness import CommandFailed


def open_bug(case, race=False):
    """`case` says how the bug was first shown. The test must fail, so that a fix has to remove its mark.

    With `race`, the bug shows only in some runs, and the test may pass.
    """
    return pytest.mark.xfail(reason=case, strict=not race,
                             raises=(AssertionError, TimeoutError, CommandFailed))
