"""What a holder of 0.4.0 would ignore, and so run again, waits for the level to be raised."""

from contextlib import suppress

import pytest

from harness import BUILD, CommandFailed, wait_for
from test_languages import GO, SOURCES, output
from upgrade.servers import HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_rolling import Operator

SETTLE, STARTER = BUILD / "guests/settle", BUILD / "guests/starter"
TOO_NEW = ("held", "job", "teller")


def export_all(c, folder):
    output(GO, "build", "-o", folder / "debtor", SOURCES / "debtor.go")
    c.keel("vm", "create", "held", program=folder / "debtor", http=8080)
    c.keel("vm", "send", "held", "", path="/post?2")
    with suppress(CommandFailed):
        c.keel("vm", "restart", "held", program=folder / "debtor", finish_within=0)
    assert c.vm("held")["held"]
    c.keel("vm", "create", "job", program=STARTER, kind="job", run="april")
    for vm in ("teller", "plain"):
        c.keel("vm", "create", vm, program=SETTLE, kind="worker")  # Or each would be too new as a job.
    c.keel("vm", "send", "teller", "count", client="branch", number=1)
    c.keel("vm", "forget", "teller", "branch")
    for vm in (*TOO_NEW, "plain"):
        c.keel("vm", "export", vm, folder / vm)


def test_a_forget_and_imports_of_what_an_older_holder_would_ignore_are_refused_until_then(tmp_path):
    newer, older, released = tmp_path / "newer", tmp_path / "older", released_build("0.4.0")
    write_folders(BUILD / "bin/keel", newer)
    write_folders(released / "bin/keel", older)
    try:
        with Site.open(newer, BUILD) as site:
            site.start_all()
            export_all(site.cluster, tmp_path)
        with Site.open(older, released) as site:
            site.start_all()
            c = site.cluster
            for vm in TOO_NEW:
                with pytest.raises(CommandFailed, match="cannot read format 3"):
                    site.keel("vm", "import", vm, tmp_path / vm)
                with pytest.raises(CommandFailed, match="raise-level"):
                    c.keel("vm", "import", vm, tmp_path / vm)
            assert c.get("/v1/vms")["vms"] == []
            for host in HOSTS:
                Operator(site).install(host, BUILD)
            site.keel("vm", "import", "plain", tmp_path / "plain")
            c.keel("vm", "create", "own", program=SETTLE)
            c.keel("vm", "send", "own", "count", client="branch")
            commands = [["forget", "own", "branch"],
                        *(["import", vm, tmp_path / vm] for vm in TOO_NEW)]
            for command in commands:
                with pytest.raises(CommandFailed, match="raise-level") as refusal:
                    c.keel("vm", *command)
                assert refusal.value.code == 3

            c.keel("host", "raise-level")
            for command in commands:
                wait_until_it_passes(c, command)
            assert c.get("/v1/vms/teller/inbox/branch/1/trace")["state"] == "too_old"
    finally:
        erase_data(newer)
        erase_data(older)


def wait_until_it_passes(c, command):
    """Hosts learn of a level a moment apart, and meanwhile refuse nothing for good."""
    def passes():
        try:
            return c.keel("vm", *command)
        except CommandFailed as refusal:
            assert refusal.code in (4, 5) and "level" in refusal.message
    wait_for(passes, command[0])
