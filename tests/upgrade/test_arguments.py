"""The released commit recorded no program's arguments, and a restart must not drop them."""

import pytest

from harness import BUILD, CommandFailed
from test_restart import STARTER, hash_of
from upgrade.servers import Site, erase_data, write_folders
from upgrade.test_upgrade import ask, released  # noqa: F401

ARGUMENTS = {"none": [], "some": ["one", "", "two words", "caf\u00e9"], "long": ["x" * 9000, *"abc" * 100]}


def test_a_restart_keeps_the_arguments_of_a_released_vm(released, tmp_path):  # noqa: F811
    directory = tmp_path / "prod"
    write_folders(released / "bin/keel", directory)
    try:
        with Site.open(directory, released) as site:
            site.start_all()
            for vm, arguments in (ARGUMENTS | {"altered": ["cut=here"]}).items():
                site.keel("vm", "create", vm, "--program", STARTER, "--timeout", 120, "--", *arguments)
                assert ask(site, vm, "count") == "1"
        numbers = site.cluster.numbers
        with Site.open(directory, BUILD) as site:
            site.cluster.numbers = numbers
            site.start_all()
            for vm, arguments in ARGUMENTS.items():
                assert ask(site, vm, "count") == "2"
                site.keel("vm", "restart", vm, "--program", STARTER)
                assert ask(site, vm, "arguments") == hash_of(arguments)
            assert ask(site, "altered", "count") == "2"
            with pytest.raises(CommandFailed, match="give them again"):
                site.keel("vm", "restart", "altered", "--program", STARTER)
            assert ask(site, "altered", "count") == "3"
            site.keel("vm", "restart", "altered", "--program", STARTER, "--", "new")
            assert ask(site, "altered", "arguments") == hash_of(["new"])
    finally:
        erase_data(directory)
