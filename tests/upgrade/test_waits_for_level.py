"""What a holder of 0.4.0 would ignore, and so run again, waits for the level to be raised."""

import pytest

from harness import BUILD, CommandFailed, wait_for
from upgrade.servers import HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_rolling import Operator

SETTLE, STARTER = BUILD / "guests/settle", BUILD / "guests/starter"


def export_a_job_and_a_forgotten_client(c, folder):
    c.keel("vm", "create", "job", program=STARTER, kind="job", run="april")
    c.keel("vm", "create", "teller", program=SETTLE)
    c.keel("vm", "send", "teller", "count", client="branch", number=1)
    c.keel("vm", "forget", "teller", "branch")
    for vm in ("job", "teller"):
        c.keel("vm", "export", vm, folder / vm)


def test_a_forget_and_the_import_of_a_forgotten_client_or_a_job_are_refused_until_then(tmp_path):
    newer, older, released = tmp_path / "newer", tmp_path / "older", released_build("0.4.0")
    write_folders(BUILD / "bin/keel", newer)
    write_folders(released / "bin/keel", older)
    try:
        with Site.open(newer, BUILD) as site:
            site.start_all()
            export_a_job_and_a_forgotten_client(site.cluster, tmp_path)
        with Site.open(older, released) as site:
            site.start_all()
            c = site.cluster
            for host in HOSTS:
                Operator(site).install(host, BUILD)
            c.keel("vm", "create", "own", program=SETTLE)
            c.keel("vm", "send", "own", "count", client="branch")
            commands = [["forget", "own", "branch"],
                        *(["import", vm, tmp_path / vm] for vm in ("job", "teller"))]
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
    """Hosts learn of a level a moment apart."""
    def passes():
        try:
            return c.keel("vm", *command)
        except CommandFailed as refusal:
            assert "raise-level" in refusal.message
    wait_for(passes, command[0])
