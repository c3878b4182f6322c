"""The gate of an etcd member, on the folders that `keel init` writes."""

import os
import re
import signal
import ssl
import subprocess
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, Teller, wait_for
from harness.cluster import run
from test_runbook import SECTIONS, open_site, undisturbed
from upgrade.servers import released_build
from upgrade.stored import fetch, on_demand

UNKNOWN = 5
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


def writes_by_its_own_socket(site, member):
    """As whoever has that machine can, whatever its gate says."""
    put = ["etcdctl", f"--endpoints=unix://etcd-{site.pid(member)}:0", "--command-timeout=2s",
           "put", "a", "b"]
    return subprocess.run(put, cwd=site.folder / "lib" / member, capture_output=True).returncode == 0


def leader(site):
    return next(member for member in site.members
                if site.shell(f"etcd_at {member} endpoint status").split(", ")[4] == "true")


@pytest.mark.parametrize("leads", [True, False], ids=["leader", "follower"])
def test_a_revoked_member_is_cut_off_both_ways(tmp_path, leads):
    with open_site(tmp_path) as site:
        site.start()
        site.shell("await_members")
        revoked = next(member for member in site.members if (member == leader(site)) == leads)
        sound = next(member for member in site.members if member != revoked)
        assert writes_by_its_own_socket(site, revoked)
        site.shell(f"keel cert revoke etcd:{revoked} --cut-off")
        assert not writes_by_its_own_socket(site, revoked)

        # The others remember it through a restart, and a new certificate brings the member back.
        site.shell("for m in $members; do systemctl restart keel@$m; done\n"
                   f"until etcd_at {sound} put a c; do sleep 0.1; done")
        assert not writes_by_its_own_socket(site, revoked)
        site.shell(f"keel init cluster.toml --dir prod; install_folder {revoked}; await_members")
        assert writes_by_its_own_socket(site, revoked)

        site.shell(f"systemctl stop keel@{sound}")
        with pytest.raises(CommandFailed, match="members do not answer") as unsure:
            site.shell(f"keel cert revoke etcd:{revoked} --cut-off")
        assert unsure.value.code == UNKNOWN


def start_with_members_of(site, version, programs=BUILD):
    """The members run from that release's folders. The machines then get the new package."""
    def replace(folder, old, new):
        for file in folder.rglob("*"):
            if file.is_file() and old.encode() in (text := file.read_bytes()):
                file.write_bytes(text.replace(old.encode(), new.encode()))

    def init(released, folder):
        run(released / "bin/keel", "init", site.folder / "cluster.toml", "--dir", folder)
        replace(folder, str(site.folder), "@SITE@")

    replace(fetch("runbook", version, init, site.folder / "prod"), "@SITE@", str(site.folder))
    site.shell(f"PATH={programs}/bin:$PATH\n"
               "for m in $members; do install_folder $m; systemctl start keel@$m; done")
    members, site.members = site.members, []
    site.start()
    site.members = members
    site.cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    run("tar", "-C", BUILD / "bin", "-cf", site.folder / "keel.deb", "keeld")


@pytest.mark.parametrize("version, revoked, problem", [("0.4.0", "etcd:lease4", "own calls"),
                                                       ("0.3.0", "host:h6", "no gate")])
def test_a_running_store_of_an_earlier_release_gets_both_ways_gated(tmp_path, version, revoked, problem):
    with open_site(tmp_path) as site:
        start_with_members_of(site, version)
        with pytest.raises(CommandFailed, match=f"{problem}.*127.0.8.11:2379") as unsure:
            site.shell(f"keel cert revoke {revoked} --cut-off")
        assert unsure.value.code == UNKNOWN
        site.shell(f"keel status | grep '127.0.8.11:2379 .*{problem}'")

        with Teller(site.cluster, "teller") as teller:
            site.shell("keel init cluster.toml --dir prod; install_folder lease1; restart_member lease1")
            with pytest.raises(CommandFailed, match="127.0.8.12:2379 must first be restarted"):
                site.follow("A rolling upgrade", 3)
            site.follow("A rolling upgrade", 2)
            # A move needs the store, so one follows each member's turn.
            site.shell(SECTIONS["A rolling upgrade"][3].replace("\ndone", "\nkeel vm move teller\ndone"))
            site.signal(signal.SIGKILL, *site.members)
            site.shell("for m in $members; do systemctl restart keel@$m; done; await_members")
            site.cluster.keel("vm", "move", "teller")
            teller.wait_for_progress()
        assert undisturbed(site.cluster, teller)
        assert "etcd at" not in site.shell("keel status")

        # A new member replays the log from its start, where the URLs are the old ones.
        site.destroy("lease3")
        site.follow("Replacing a lease store member")
        site.shell("keel cert revoke etcd:lease1 --cut-off\nuntil etcd_at lease3 put a c; do sleep 0.1; done")
        assert not writes_by_its_own_socket(site, "lease1")


@on_demand
def test_a_lease_store_of_0_4_0_is_renewed_and_mended_before_its_upgrade(tmp_path):
    """Both write the new scripts, which the old package must be able to run."""
    with open_site(tmp_path) as site:
        start_with_members_of(site, "0.4.0", released := released_build("0.4.0"))
        site.shell(f"ln -sf {released}/bin/keeld bin/keeld")
        site.destroy("lease3")
        site.follow("Replacing a lease store member")
        site.shell("for m in $members; do restart_member $m; done")
        assert site.shell("etcd_at lease3 member list").count(":2380, https://") == 3
        assert "unix" not in site.shell("etcd_at lease3 member list")
        site.cluster.keel("vm", "move", "teller")
