"""The gate of an etcd member, on the folders that `keel init` writes."""

import os
import re
import signal
import ssl
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from harness import CommandFailed, wait_for
from test_runbook import open_site

LEASE1 = "127.0.8.11:2379"


def gate_of(site, member):
    def children(pid):
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()

    def find():
        with suppress(OSError):
            return next((int(child) for shell in children(site.pid(member)) for child in children(shell)
                         if Path(f"/proc/{child}/comm").read_text() == "keel-etcd-gate\n"), None)
    return wait_for(find, "the gate")


def ask(site, holder, target):
    """Gives the connection to lease1, before the answer has come, or None."""
    folder = site.folder / "prod/servers" / holder
    tls = ssl.create_default_context(cafile=folder / "ca.pem")
    tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    link = HTTPSConnection(LEASE1, context=tls, timeout=30)
    with suppress(OSError):
        link.request("GET", target)
        return link
    link.close()


def test_a_shut_gate_drops_the_calls_of_hosts_that_have_given_up(tmp_path):
    """It is shut from its start until its member has a quorum."""
    with open_site(tmp_path) as site:
        site.shell("keel init cluster.toml --dir prod\nfor m in $members; do install_folder $m; done\n"
                   "systemctl start keel@lease1")
        descriptors = Path(f"/proc/{gate_of(site, 'lease1')}/fd")
        with closing(wait_for(lambda: ask(site, "h1", "/metrics"), "the port")) as patient:
            before = len(os.listdir(descriptors))
            for link in [ask(site, "h1", "/health") for _ in range(20)]:
                link.close()
            wait_for(lambda: len(os.listdir(descriptors)) < before + 20, "the gate to close them", 10)
            site.shell("systemctl start keel@lease2")
            assert patient.getresponse().status == 200
        with closing(ask(site, "h1", "/metrics")) as link:
            metrics = link.getresponse().read().decode()
        assert re.findall(r"^etcd_server_health_\w+ (\d+)$", metrics, re.M) == ["0", "0"]


def test_a_member_does_not_run_without_its_gate(tmp_path):
    with open_site(tmp_path, members=1) as site:
        site.shell("keel init cluster.toml --dir prod; install_folder lease1\n"
                   "ln -sf /bin/false bin/keeld")
        with pytest.raises(CommandFailed) as ended:
            site.shell("timeout 10 /etc/keel/lease1/run; exit")
        assert ended.value.code == 128 + signal.SIGKILL
