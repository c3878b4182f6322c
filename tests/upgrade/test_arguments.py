"""The first release recorded no program's arguments, and a restart must not drop them."""

import pytest

from harness import CommandFailed
from test_restart import STARTER, hash_of
from upgrade.stored import after, guest
from upgrade.test_upgrade import ask

ARGUMENTS = {"none": [], "some": ["one", "", "two words", "caf\u00e9"], "long": ["x" * 9000, *"abc" * 100]}


def arguments(site, folder):
    for vm, words in (ARGUMENTS | {"altered": ["cut=here"]}).items():
        site.keel("vm", "create", vm, "--program", guest(folder, "starter"), "--timeout", 120, "--", *words)
        assert ask(site, vm, "count") == "1"


@after(arguments, "0.1.0")
def test_a_restart_keeps_the_arguments_of_a_released_vm(lifted):
    site = lifted
    for vm, words in ARGUMENTS.items():
        assert ask(site, vm, "count") == "2"
        site.keel("vm", "restart", vm, "--program", STARTER)
        assert ask(site, vm, "arguments") == hash_of(words)
    assert ask(site, "altered", "count") == "2"
    with pytest.raises(CommandFailed, match="give them again"):
        site.keel("vm", "restart", "altered", "--program", STARTER)
    assert ask(site, "altered", "count") == "3"
    site.keel("vm", "restart", "altered", "--program", STARTER, "--", "new")
    assert ask(site, "altered", "arguments") == hash_of(["new"])
