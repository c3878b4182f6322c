"""What a host of 0.5.0 would misread enters its cluster by no command, until the level is raised."""

from contextlib import contextmanager

import pytest

from harness import BUILD, CommandFailed
from test_gateway import ask, program  # noqa: F401
from upgrade.servers import H1, HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_old_roots import upgrade_together
from upgrade.test_waits_for_level import SETTLE, STARTER, wait_until_it_passes

USED = ("shop", "teller", "job")


@contextmanager
def started(folder, build):
    write_folders(build / "bin/keel", folder)
    try:
        with Site.open(folder, build) as site:
            for host in HOSTS:
                settings, address = site.folder(host) / "keeld.toml", site.cluster.gateway(host)
                settings.write_text(f'gateway_address = "{address}"\n{settings.read_text()}')
            site.start_all()
            yield site
    finally:
        erase_data(folder)


def buy(c):
    answer = ask(c, "shop.example", "/?tag=one", b"pay", {"Idempotency-Key": "k"}, via=H1)
    return answer.status, answer.body


def test_a_vm_that_was_used_at_level_8_is_imported_only_at_that_level(tmp_path, program):  # noqa: F811
    with started(tmp_path / "newer", BUILD) as site:
        c = site.cluster
        site.keel("vm", "create", "shop", "--program", program, "--http", 8080, "--expose", "shop.example")
        first = buy(c)
        assert first[0] == 200
        c.keel("vm", "create", "teller", program=SETTLE)
        c.keel("vm", "send", "teller", "count", client="branch", number=1)
        c.keel("vm", "create", "job", program=STARTER, kind="job", run="april")
        for vm in USED:
            c.keel("vm", "export", vm, tmp_path / vm)
    with started(tmp_path / "older", released_build("0.5.0")) as site:
        c = site.cluster
        for vm in USED:
            with pytest.raises(CommandFailed, match="newer than this version"):
                site.keel("vm", "import", vm, tmp_path / vm)
        upgrade_together(site)
        for vm in USED:
            with pytest.raises(CommandFailed, match="needs level 8") as refusal:
                c.keel("vm", "import", vm, tmp_path / vm)
            assert refusal.value.code == 3
        assert c.get("/v1/vms")["vms"] == []

        c.keel("host", "raise-level")
        wait_until_it_passes(c, ["import", "shop", tmp_path / "shop"])
        c.keel("vm", "accept", "shop", "--replace")
        c.keel("vm", "expose", "shop", "shop.example")
        c.keel("vm", "start", "shop")
        assert buy(c) == first
