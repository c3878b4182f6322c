"""The mark of a test that shows one of the README's known issues."""

import pytest

from harness import CommandFailed


def open_bug(case):
    """`case` names the script by which a tester, a model, first showed it. Some are races: none is strict."""
    return pytest.mark.xfail(reason=case, strict=False, raises=(AssertionError, TimeoutError, CommandFailed))
