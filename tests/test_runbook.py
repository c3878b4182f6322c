"""The runbook and the page on upgrades, followed word for word on the folders that `keel init` writes."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path

import pytest

from harness import BUILD, Cluster, CommandFailed, Teller, keel, network, tally, wait_for
from harness.api import tls_context

HERE = Path(__file__).parent
HOSTS = [f"h{n}" for n in range(1, 6)]
MEMBERS = [f"lease{n}" for n in range(1, 4)]
SECTIONS = {text.split("\n")[0]: re.findall(r"```sh\n(.*?)```", text, re.S)
            for page in ("docs/runbook.md", "docs/operations/upgrades.md")
            for text in (HERE.parent / page).read_text().split("\n## ")[1:]}


class Site:
    def __init__(self, folder, members, sites=()):
        self.folder = folder
        self.members = [f"lease{n}" for n in range(1, members + 1)]
        self.in_ram = set()  # The files that hosts leave there for their next start.
        for name in ("bin", "etc", "lib", "tmp", "units"):
            (folder / name).mkdir()
        for program in ("keel", "keeld", "keel-runner", "keel-bank"):
            (folder / "bin" / program).symlink_to(BUILD / "bin" / program)
        servers = [f'[[host]]\nname = "h{n}"\nrack = "r{n}"\naddress = "127.0.8.{n}"\n' for n in range(1, 6)]
        servers += [f'[[lease_member]]\nname = "lease{n}"\nrack = "r{n}"\naddress = "127.0.8.1{n}"\n'
                    for n in range(1, members + 1)]
        if sites:
            numbers = [*range(len(HOSTS)), *range(members)]
            servers = [f'{server}site = "{sites[n % len(sites)]}"\n' for server, n in zip(servers, numbers)]
        (folder / "cluster.toml").write_text(
            f'name = "prod"\nstate_dir = "{folder}/lib"\n{"".join(servers)}[bank]\naddress = "127.0.8.20"\n')

    def start(self):
        self.shell("keel init cluster.toml --dir prod\n"
                   "for s in $members bank $hosts; do install_folder $s; systemctl start keel@$s; done\n"
                   "for host in $hosts; do keeld init-disk --config /etc/keel/$host/keeld.toml; done")
        servers = [{"name": host, "kind": "host", "address": f"127.0.8.{host[1:]}:7401",
                    "events": self.folder / "lib" / host / "log/events.jsonl"} for host in HOSTS]
        servers.append({"name": "bank", "kind": "bank", "address": "127.0.8.20:7500"})
        self.cluster = Cluster(self.folder / "prod",
                               {"profile": self.folder / "prod/profile.toml", "servers": servers})
        self.await_hosts(len(HOSTS))
        for host in HOSTS:
            maps = Path(f"/proc/{self.pid(host)}/maps")
            self.in_ram.update(wait_for(lambda: re.findall(r"/dev/shm/keel-\w+-\w+", maps.read_text()), host))

    def await_hosts(self, count):
        def up():
            with suppress(CommandFailed):
                return self.cluster.keel("status")["hosts"]["up"] == count
        wait_for(up, f"{count} hosts")

    def shell(self, commands):
        script = SECTIONS["Setting up the shell"][0].replace(" ".join(MEMBERS), " ".join(self.members))
        script += commands
        stand_ins = {"/etc/keel": "etc", "/var/lib/keel": "lib", "/var/tmp": "tmp"}
        # In one pass, since the folder may itself be under one of them.
        script = re.sub("|".join(stand_ins), lambda real: str(self.folder / stand_ins[real[0]]), script)
        done = subprocess.run(
            ["timeout", "300", "bash", "-ec", f"source {HERE}/runbook/machines.sh\n{script}"],
            cwd=self.folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            env=os.environ | {"SITE": str(self.folder), "PATH": f"{self.folder}/bin:{os.environ['PATH']}"})
        if done.returncode != 0:
            raise CommandFailed(done.returncode, done.stdout[-4000:])
        return done.stdout

    def follow(self, section, block=0):
        return self.shell(SECTIONS[section][block])

    def pid(self, server):
        """For a host, that of keeld and not of its supervisor."""
        main = int((self.folder / f"units/keel@{server}.pid").read_text())
        children = Path(f"/proc/{main}/task/{main}/children")
        return int(children.read_text() or main) if server in HOSTS else main

    def signal(self, number, *servers):
        for server in servers:
            os.kill(self.pid(server), number)

    def cut_power(self, *hosts):
        """Also drops what each daemon keeps in shared memory for its next start."""
        maps = "".join(Path(f"/proc/{self.pid(host)}/maps").read_text() for host in hosts)
        self.signal(signal.SIGKILL, *hosts)
        for host in hosts:
            self.shell(f"systemctl stop keel@{host}")
        for file in set(re.findall(r"/dev/shm/keel-\S+$", maps, re.M)):
            os.unlink(file)

    def destroy(self, *servers):
        self.signal(signal.SIGKILL, *servers)
        for server in servers:
            self.shell(f"systemctl stop keel@{server}")
            shutil.rmtree(self.folder / "lib" / server / "data")

    def forget_ended_units(self):
        """Another process may have been given such a unit's pid."""
        for unit in (self.folder / "units").glob("*.pid"):
            with suppress(OSError):
                working_folder = Path(f"/proc/{int(unit.read_text())}/cwd").readlink()
                if working_folder.is_relative_to(self.folder.resolve()):
                    continue
            unit.unlink()

    def close(self):
        self.forget_ended_units()
        for host in HOSTS:
            with suppress(OSError):
                self.cut_power(host)
        for unit in (self.folder / "units").glob("*.pid"):
            with suppress(OSError):
                os.killpg(int(unit.read_text()), signal.SIGKILL)
        for data in (self.folder / "lib").glob("*/data*"):
            shutil.rmtree(data, ignore_errors=True)
        for file in self.in_ram:
            Path(file).unlink(missing_ok=True)


@contextmanager
def open_site(folder, members=len(MEMBERS), sites=()):
    """No server runs yet."""
    with network.fresh_network() if network.permitted() else nullcontext():
        with closing(Site(folder, members, sites)) as site:
            yield site


@pytest.fixture
def site(tmp_path, request):
    with open_site(tmp_path, getattr(request, "param", len(MEMBERS))) as site:
        site.start()
        site.cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
        yield site


def undisturbed(cluster, teller):
    return tally(cluster, teller).exactly_once() and not cluster.events(kind="claimed", detail="failover")


def certificate_of(address, context):
    host, port = address.split(":")
    with context.wrap_socket(socket.create_connection((host, port), 10), server_hostname=host) as connection:
        return connection.getpeercert()["serialNumber"]


def test_a_rolling_upgrade(site):
    subprocess.run(["tar", "-C", BUILD / "bin", "-cf", site.folder / "keel.deb", "keeld", "keel-runner"],
                   check=True)
    before = {site.pid(host) for host in HOSTS}
    with Teller(site.cluster, "teller") as teller:
        site.follow("A rolling upgrade")
        assert "is at level" in site.follow("A rolling upgrade", 1)
        teller.wait_for_progress()
    assert not before & {site.pid(host) for host in HOSTS}
    assert all(str(site.folder) in os.readlink(f"/proc/{site.pid(host)}/exe") for host in HOSTS)
    assert site.cluster.keel("status")["hosts"]["inactive"] == []
    assert undisturbed(site.cluster, teller)


def test_renewing_certificates_keeps_the_hosts_own_settings(site):
    files = [site.folder / "etc" / host / "keeld.toml" for host in HOSTS]
    for file in files:
        file.write_text(file.read_text() + '\n[outlets.ledger]\nkind = "vm"\nvm = "ledger"\n')
    before = [file.read_text() for file in files]
    site.follow("Renewing certificates")
    assert [file.read_text() for file in files] == before

    edit = SECTIONS["Replacing a lease store member"][1].replace("restart_hosts", "")
    site.shell(f"old=127.0.8.13:2379 new=127.0.8.14:2379\n{edit}")
    after = [file.read_text() for file in files]
    assert after != before and after == [text.replace("127.0.8.13:", "127.0.8.14:") for text in before]


def test_renewing_certificates_and_replacing_the_authority(site):
    cluster = site.cluster
    addresses = [server["address"] for server in cluster.servers.values()] + ["127.0.8.11:2379"]
    before = {certificate_of(address, cluster.tls) for address in addresses}
    with Teller(cluster, "teller") as teller:
        site.follow("Renewing certificates")
        teller.wait_for_progress()
        assert not before & {certificate_of(address, cluster.tls) for address in addresses}
    assert undisturbed(cluster, teller)

    # The client gets what the runbook says that it needs, ahead of each round.
    block = SECTIONS["Replacing the authority"][0]
    with Teller(cluster, "teller", name="first") as first_round:
        site.shell(block.split("round 2")[0])
    cluster.tls = tls_context(site.folder / "replacing/new")
    cluster.tls.load_verify_locations(site.folder / "both.pem")
    with Teller(cluster, "teller", name="later") as later_rounds:
        with pytest.raises(CommandFailed) as stopped:
            site.shell('ssh() { [[ $2 != *"restart keel@bank" ]] || return 255; bash -ec "$2"; }\n' + block)
        assert stopped.value.code == 255
        site.shell(block)
        later_rounds.wait_for_progress()
    (site.folder / "previous").symlink_to(next(site.folder.glob("replaced-*/old")))
    assert tally(cluster, teller, first_round, later_rounds).exactly_once()
    assert not cluster.events(kind="claimed", detail="failover")
    with pytest.raises(CommandFailed):
        keel("--profile", site.folder / "previous/profile.toml", "status")
    with pytest.raises(CommandFailed):
        site.shell("cp previous/{ca,certificate,key}.pem prod\n"
                   "etcd_at lease1 --command-timeout 1s endpoint health")
    only_the_old = ssl.create_default_context(cafile=site.folder / "previous/authority/certificate.pem")
    with pytest.raises(ssl.SSLCertVerificationError):
        certificate_of(addresses[0], only_the_old)


def test_replacing_a_lease_store_member(site):
    site.destroy("lease3")
    description = site.folder / "cluster.toml"
    description.write_text(description.read_text().replace("127.0.8.13", "127.0.8.14"))
    with Teller(site.cluster, "teller") as teller:
        site.follow("Replacing a lease store member")
        addresses = "old=127.0.8.13:2379 new=127.0.8.14:2379\n"
        site.shell(addresses + SECTIONS["Replacing a lease store member"][1])
        assert len(site.shell("etcd_at lease3 member list").splitlines()) == 3
        site.destroy("lease1")  # Now there is no majority without the new one.
        site.shell("until etcd_at lease3 endpoint health; do sleep 0.2; done")
        site.cluster.keel("vm", "move", "teller")
        teller.wait_for_progress()
    assert undisturbed(site.cluster, teller)


@pytest.mark.parametrize("site", [5], indirect=True)
def test_replacing_two_of_five_members(site):
    site.destroy("lease4", "lease5")
    block = SECTIONS["Replacing a lease store member"][0].replace('"lease3"', '"lease4 lease5"')
    site.shell(block.replace("keel-rejoin", "rejoin-$member"))  # Here they share a machine.
    assert site.shell("etcd_at lease5 member list").count(", started,") == 5


@pytest.mark.parametrize("site", [5], indirect=True)
def test_a_member_rejoins_although_the_members_change_just_after_it_is_added(site):
    """As they do when two rejoin at once."""
    site.shell("await_members")
    site.destroy("lease4")
    slow = site.folder / "bin/etcd"
    slow.write_text('#!/bin/sh\ntouch "$SITE/added"\nuntil [ -e "$SITE/changed" ]; do sleep 0.05; done\n'
                    f'exec {shutil.which("etcd")} "$@"\n')
    slow.chmod(0o755)
    block = SECTIONS["Replacing a lease store member"][0].replace('"lease3"', '"lease4"')
    site.shell(block.split("await_members")[0])
    wait_for((site.folder / "added").exists, "lease4 to be added")
    site.shell("""while id=$(etcd_at lease1 member list | grep ', lease5,'); do
          etcd_at lease1 member remove "${id%%,*}" || sleep 0.2
        done
        touch changed""")

    def healthy():
        with suppress(CommandFailed):
            return site.shell("etcd_at lease4 --command-timeout 1s endpoint health")
    wait_for(healthy, "lease4 to join", timeout=60)
    site.shell("systemctl stop keel-rejoin")
    assert not healthy()


def test_replacing_the_authority_begins_although_the_first_operator_is_revoked(site):
    site.shell("keel cert issue ana --operator --dir prod\n"
               "keel --profile prod/clients/ana/profile.toml cert revoke operator:operator")
    site.shell("hosts=h1\n" + SECTIONS["Replacing the authority"][0].split("round 2")[0])


def test_each_replacement_makes_a_new_authority_wherever_it_is_stopped(site):
    """Only the folders matter here. Each try fails one command later, until one gets through."""
    block = re.sub(r"roll_out\(\) \{.*?\n\}", "roll_out() { cat prod/servers/h1/ca.pem >> trusted; }",
                   SECTIONS["Replacing the authority"][0], flags=re.S)
    seen = [(site.folder / "prod/ca.pem").read_text()]
    for _ in range(3):
        (site.folder / "trusted").write_text("")
        for commands in range(1, 200):
            with suppress(CommandFailed):
                site.shell(f"set -T; trap '((++n < {commands})) || exit 255' DEBUG\n{block}")
                break
        new = (site.folder / "prod/authority/certificate.pem").read_text()
        assert new not in seen and (site.folder / "prod/servers/lease1/ca.pem").read_text() == new
        assert not (site.folder / "trusted").read_text().replace(new, "").replace(seen[-1], "")
        seen.append(new)


def test_a_failed_round_of_a_pasted_replacement_is_its_last(site):
    block = re.sub(r"roll_out\(\) \{.*?\n\}", "roll_out() { echo round >> rounds; false; }",
                   SECTIONS["Replacing the authority"][0], flags=re.S)
    with pytest.raises(CommandFailed):
        site.shell("set +e\n" + block)
    assert (site.folder / "rounds").read_text() == "round\n" and (site.folder / "replacing").exists()


def test_a_pasted_replacement_whose_preparation_fails_changes_no_trust(site):
    trusted = (site.folder / "prod/ca.pem").read_text()
    block = re.sub(r"roll_out\(\) \{.*?\n\}", "roll_out() { true; }",
                   SECTIONS["Replacing the authority"][0], flags=re.S)
    with suppress(CommandFailed):
        site.shell("set +e; keel() { false; }\n" + block)
    assert (site.folder / "prod/ca.pem").read_text() == trusted


def test_certificates_are_renewed_after_a_members_has_expired(site):
    site.shell("""cd /etc/keel/lease1
        openssl x509 -in certificate.pem -x509toreq -copy_extensions copyall -signkey key.pem -out request
        touch index; echo 01 > serial
        printf '%s\\n' '[ca]' default_ca=d '[d]' database=index serial=serial new_certs_dir=. policy=p \\
          default_md=default copy_extensions=copyall '[p]' > ca.cnf
        openssl ca -batch -notext -preserveDN -config ca.cnf -in request -out certificate.pem \\
          -cert ca.pem -keyfile $SITE/prod/authority/key.pem -enddate $(date -ud '8 seconds' +%y%m%d%H%M%SZ)
        cd $SITE
        restart_member lease1
        while etcd_at lease1 --command-timeout 1s endpoint health; do sleep 0.5; done""")
    site.follow("Renewing certificates")
    site.cluster.keel("vm", "move", "teller")


def test_a_restart_leaves_a_cordon_in_place_even_at_the_second_try(site):
    site.cluster.keel("host", "cordon", "h5")
    for host in ("h4", "h5"):
        with pytest.raises(CommandFailed):
            site.shell(f"ssh() {{ return 255; }}\nrestart_host {host}")
        site.shell(f"restart_host {host}")
    assert site.cluster.keel("status")["hosts"]["inactive"] == [{"host": "h5", "mode": "cordoned"}]


def test_a_restart_keeps_a_removal_and_a_cordon_that_came_after_a_failed_try(site):
    site.cluster.keel("host", "drain", "h5", replicas=True)
    for failure in ("return 255", "kill $BASHPID"):
        with pytest.raises(CommandFailed):
            site.shell(f"ssh() {{ {failure}; }}\n(restart_host h4)")
    site.cluster.keel("host", "cordon", "h4")
    site.shell("restart_host h4; restart_host h5")
    assert site.cluster.keel("status")["hosts"]["inactive"] == [
        {"host": "h4", "mode": "cordoned"}, {"host": "h5", "mode": "removing"}]


def test_a_restart_whose_output_goes_nowhere_keeps_a_cordon(site):
    """As when its terminal has closed."""
    site.cluster.keel("host", "cordon", "h4")
    with pytest.raises(CommandFailed):
        site.shell("ssh() { exec > /dev/full; return 255; }\nrestart_host h4")
    assert site.cluster.keel("status")["hosts"]["inactive"] == [{"host": "h4", "mode": "cordoned"}]


def test_ctrl_c_ends_a_loop_of_restarts(site):
    with pytest.raises(CommandFailed) as ended:
        site.shell("""set +e
            ssh() { echo "reached $1"; kill -INT $$ $BASHPID; }
            for host in h4 h5; do restart_host $host; done; exit 1""")
    assert "reached h4" in str(ended.value) and "reached h5" not in str(ended.value)
    assert site.cluster.keel("status")["hosts"]["inactive"] == []


@pytest.mark.parametrize("status", [1, 130])
def test_restarts_by_hand_end_at_a_command_that_fails_or_catches_ctrl_c(site, status):
    with pytest.raises(CommandFailed) as ended:
        site.shell(f"""set +e
            ssh() {{ echo "reached $1"; return {status}; }}
            hosts="h4 h5"
            restart_hosts; exit""")
    assert "reached h4" in str(ended.value) and "reached h5" not in str(ended.value)


def test_a_member_that_has_lost_its_data_does_not_start_as_new(site):
    site.shell("await_members")
    site.signal(signal.SIGKILL, "lease1", "lease2")
    site.destroy("lease3")
    with pytest.raises(CommandFailed, match="lease3 has lost its data"):
        site.shell("timeout 5 /etc/keel/lease3/run")
    site.shell("systemctl restart keel@lease1; systemctl restart keel@lease2")
    for _ in range(2):  # The second time, its `rejoin` is still running.
        site.shell(SECTIONS["Replacing a lease store member"][0].rsplit("for member", 1)[0])
    site.follow("Replacing a lease store member")
    assert site.shell("etcd_at lease3 member list").count(", started,") == 3


def test_restoring_the_lease_store_on_new_machines(site):
    site.follow("Restoring the lease store")
    site.destroy(*MEMBERS)
    site.shell("rm -r /etc/keel/lease2 /etc/keel/lease3")
    site.shell(SECTIONS["Restoring the lease store"][1].replace("/var/lib/keel", "/var/lib/keel/new-$member"))
    site.follow("Restoring the lease store", 2)
    assert "from now on" in site.follow("Restoring the lease store", 3)
    site.cluster.wait_until_protected("teller")
    site.cluster.keel("vm", "move", "teller")
    assert all((site.folder / f"units/keel@{member}.enabled").exists() for member in MEMBERS)


def test_status_notices_a_member_with_other_data(site):
    site.shell("""etcd_at lease1 snapshot save lease1.db
        for n in $(seq 20); do etcd_at lease2 put other $n; done
        etcd_at lease2 snapshot save lease2.db; cp lease2.db lease3.db""")
    site.destroy(*MEMBERS)
    site.shell("for m in $members; do /etc/keel/$m/restore $PWD/$m.db apart; systemctl start keel@$m; done\n"
               "await_members")
    assert "other" not in site.shell("etcd_at lease1 get other")

    def named():
        members = site.cluster.get("/v1/status")["lease_store"]["members"]
        return [member["address"] for member in members if "data differs" in member["problem"]]
    assert wait_for(named, "a member to be named") == ["127.0.8.11:2379"]


def test_encrypting_a_machine_that_is_in_use(site):
    """Here all servers share /var/lib/keel, so the block is given that of one server at a time."""
    block = SECTIONS["Encrypting a machine that is in use"][0]
    before = site.cluster.keel("audit", all=True)["actions"]
    member = site.shell("etcd_at lease1 member list")
    with Teller(site.cluster, "teller") as teller:
        for server in ("h1", "lease1"):
            site.shell(block.replace("/var/lib/keel", f"/var/lib/keel/{server}"))
        assert len(site.cluster.events(kind="disk_renewed", host="h1")) == 1  # When it was empty.
        teller.wait_for_progress()
    assert site.cluster.keel("audit", all=True)["actions"][:len(before)] == before
    assert site.shell("etcd_at lease1 member list") == member
    assert not list((site.folder / "lib").glob("*.plain"))
    assert undisturbed(site.cluster, teller)


def test_encrypting_a_machine_leaves_it_cordoned(site):
    site.cluster.keel("host", "cordon", "h1")
    block = SECTIONS["Encrypting a machine that is in use"][0]
    site.shell("until keel host list | grep cordoned; do sleep 0.1; done\n"
               + block.replace("/var/lib/keel", "/var/lib/keel/h1"))
    wait_for(lambda: re.search(r"^h1 .* cordoned", site.shell("keel host list"), re.M), "h1 to be cordoned")


def test_moving_a_store_and_replacing_a_disk(site):
    cluster = site.cluster
    (site.folder / "lib/fast").mkdir()
    with Teller(cluster, "teller") as teller:
        site.follow("Moving a store")
        assert list((site.folder / "lib/fast/h1").glob("key-*"))
        assert len(cluster.events(kind="disk_renewed", host="h1")) == 1  # When it was empty.

        site.shell("systemctl stop keel@h1; rm /var/lib/keel/h1/data; systemctl start keel@h1")
        wait_for(lambda: "has no store" in (site.folder / "units/keel@h1.log").read_text(), "h1 to wait")
        site.follow("A host waits for its store")
        wait_for(lambda: cluster.events(kind="disk_renewed", host="h1")[1:], "h1 to use its new store")
        cluster.wait_until_protected("teller")
        teller.wait_for_progress()
    assert undisturbed(cluster, teller)


def test_moving_a_store_a_second_time(site):
    for volume in ("fast", "bigger"):
        (site.folder / "lib" / volume).mkdir()
        site.shell(SECTIONS["Moving a store"][0].replace("/fast/", f"/{volume}/"))
    with pytest.raises(CommandFailed):  # It would merge the store into its earlier copy.
        site.follow("Moving a store")
    store = site.folder / "lib/bigger/h1"
    assert (site.folder / "lib/h1/data").resolve() == store and list(store.glob("key-*"))
    site.cluster.wait_until_protected("teller")


RESTART_HOSTS = ("for h in {0}; do systemctl stop keel@$h & done; wait\n"
                 "for h in {0}; do systemctl start keel@$h; done")


@pytest.mark.parametrize("restarted", [False, True], ids=["hosts_running", "hosts_restarted"])
def test_restoring_the_lease_store(site, restarted):
    cluster = site.cluster
    cluster.create_vm("deleted")
    with Teller(cluster, "teller") as teller:
        site.follow("Restoring the lease store")
        cluster.create_vm("created")
        assert cluster.send("created", "settle created-1 paid") == "settled 1"
        cluster.keel("vm", "delete", "deleted")
        for host in ("h4", "h5"):
            used = cluster.keel("vm", "move", "teller", to=host)["generation"]
        wait_for(lambda: "deleted" not in str([cluster.get(f"/v1/hosts/{host}/report") for host in HOSTS]),
                 "the replicas to go")
        with pytest.raises(CommandFailed, match="in service"):
            cluster.keel("lease-store", "rebuild")
        site.destroy(*MEMBERS)
        teller.wait_for_progress()

        site.follow("Restoring the lease store", 1)
        if restarted:
            site.shell(RESTART_HOSTS.format("$hosts"))
        said = site.follow("Restoring the lease store", 2)
        if restarted:
            assert "left stopped: created\n" in said and "dropped: deleted\n" in said
        else:
            assert said.endswith("VMs restored: 2\n")
        teller.wait_for_progress()
        assert cluster.wait_until_protected("teller")["generation"] > used
        cluster.keel("vm", "move", "teller")
    assert [vm["name"] for vm in cluster.keel("vm", "list")["vms"]] == ["created", "teller"]
    if restarted:
        cluster.keel("vm", "start", "created")
    assert cluster.send("created", "count") == "settled 1 refused 0"
    claims = [(event["vm"], event["generation"]) for event in cluster.events(kind="claimed")]
    assert len(claims) == len(set(claims))
    assert tally(cluster, teller).exactly_once()


@pytest.mark.parametrize("restore", [
    "for m in $members; do /etc/keel/$m/restore $PWD/lease.db again; done",
    "for m in $members; do rm -r /var/lib/keel/$m/data; cp -a $m.copy /var/lib/keel/$m/data; done",
], ids=["by_the_script", "from_copies_of_the_files"])
def test_hosts_that_run_through_a_restore_do_not_believe_it(site, restore):
    cluster = site.cluster
    stop, start = (f"for m in $members; do systemctl {verb} keel@$m & done; wait\n"
                   for verb in ("stop", "start"))
    site.follow("Restoring the lease store")
    site.signal(signal.SIGKILL, *MEMBERS)
    site.shell(f"{stop}for m in $members; do cp -a /var/lib/keel/$m/data $m.copy; done\n{start}await_members")
    with Teller(cluster, "teller", via=["h3"]) as teller:
        for host in ("h2", "h1") * 10:
            cluster.keel("vm", "move", "teller", to=host)
        cluster.keel("vm", "list")
        site.signal(signal.SIGSTOP, "h5")
        site.signal(signal.SIGKILL, *MEMBERS)
        site.shell(f"{stop}{restore}\n{start}await_members")
        wait_for(lambda: "restored" in str(cluster.get("/v1/vms", via=["h1"])), "h1 to see it")
        with pytest.raises(TimeoutError, match="no answer from h5"):
            cluster.call("POST", "/v1/lease-store/rebuild", via=["h1"], patience=10, timeout=0)
        teller.wait_for_progress()

        site.shell(RESTART_HOSTS.format("h1 h2 h3 h4"))
        with pytest.raises(CommandFailed, match="NOT USABLE.*rebuild"):
            site.shell("until keel status | grep 'NOT USABLE'; do sleep 0.2; done; keel status")
        site.shell("until keel lease-store rebuild --lost h5; do sleep 0.2; done")
        teller.wait_for_progress()
        lives = len(cluster.events(kind="host_ready", host="h5"))
        site.signal(signal.SIGCONT, "h5")
        wait_for(lambda: len(cluster.events(kind="host_ready", host="h5")) > lives, "h5 to begin a new life")
        cluster.keel("vm", "move", "teller", to="h5")
    assert tally(cluster, teller).exactly_once()


def test_a_host_that_will_never_return(site):
    cluster = site.cluster
    assert cluster.send("teller", "settle first paid") == "settled 1"
    site.cut_power("h1", "h2", "h3")
    site.shell("systemctl start keel@h2; systemctl start keel@h3")
    cluster.wait_for_vm("teller", lambda vm: vm["awaited"] == ["h1"], via=["h4"])
    assert "other two replicas: teller" in site.follow("A host that will never return")
    assert cluster.vm("teller", via=["h4"])["state"] == "paused"
    site.follow("A host that will never return", 1)
    assert cluster.send("teller", "count", via=["h4"]) == "settled 1 refused 0"
    assert cluster.keel("status")["hosts"]["total"] == 4


def test_a_site_that_is_lost(tmp_path):
    with open_site(tmp_path, sites=("north", "south", "west")) as site:
        site.start()
        cluster, others = site.cluster, ["h1", "h2", "h4", "h5"]
        cluster.create_vm("teller", hosts=["h3", "h1", "h2"])

        def await_protection_in(*sites):
            def protected(vm):
                return vm["protected"] and {replica["site"] for replica in vm["replicas"]} == set(sites)
            cluster.wait_for_vm("teller", protected, others)

        with Teller(cluster, "teller", via=others) as teller:
            site.destroy("h3", "lease3")
            teller.wait_for_progress()
            shown = site.follow("A site that is lost")
            assert re.search(r"west +down +0/1", shown) and "two replicas in one site" in shown
            assert not cluster.vm("teller", via=others)["protected"]
            site.follow("A site that is lost", 1)
            await_protection_in("north", "south")
            site.follow("Replacing a lease store member")
            site.follow("A site that is lost", 2)
            await_protection_in("north", "south", "west")
            teller.wait_for_progress()
        assert tally(cluster, teller).exactly_once()


def test_discarding_replicas_that_no_record_explains(site):
    vm_id = site.cluster.vm("teller")["id"]
    site.shell("etcd_at lease1 del /keel/vms/teller")
    site.shell(f"id={vm_id}\n" + SECTIONS["Replicas that no record explains"][0])
    assert not any(site.cluster.get(f"/v1/hosts/{host}/report")["replicas"] for host in HOSTS)


def accept_loss(site, shown):
    plan = re.search(r"--plan (\S+)", shown)[1]
    site.shell(f"plan={plan}\n" + SECTIONS["Forced recovery"][1])


def test_forced_recovery(site):
    cluster = site.cluster
    with pytest.raises(CommandFailed, match="needs no force"):
        accept_loss(site, "--plan 1-1-00000000")
    with Teller(cluster, "teller", via=["h4"]) as teller:
        site.destroy("h2", "h3")
        time.sleep(4)
        shown = site.follow("Forced recovery")
        assert "on h1, giving up" in shown
        assert cluster.vm("teller", via=["h1"])["state"] == "paused"
        accept_loss(site, shown)
        teller.wait_for_progress()
    assert {one["host"] for one in cluster.wait_until_protected("teller")["replicas"]} == {"h1", "h4", "h5"}
    assert tally(cluster, teller).exactly_once()
    for host in ("h2", "h3"):
        cluster.keel("host", "remove", host)


def test_a_recovery_that_is_behind_the_bank_halts_and_is_restored_from_an_export(site):
    cluster = site.cluster
    assert cluster.send("teller", "settle first paid") == "settled 1"
    time.sleep(0.5)
    site.signal(signal.SIGKILL, "h3")
    assert cluster.send("teller", "settle second paid") == "settled 2"
    site.signal(signal.SIGSTOP, "h1", "h2")
    site.shell("systemctl start keel@h3")
    site.await_hosts(3)
    time.sleep(1.5)
    with pytest.raises(CommandFailed, match="halted") as halted:
        accept_loss(site, site.follow("Forced recovery"))
    assert halted.value.code == 3

    site.signal(signal.SIGCONT, "h1", "h2")
    wait_for(lambda: not cluster.get("/v1/hosts/h1/report")["vms"], "the old primary to give up")
    assert cluster.vm("teller", via=["h1"])["state"] == "halted"
    site.follow("Restoring a VM from an export")
    assert re.search('repeat swaps 2-2 .*\n +2 +"second" +"paid" +swapped',
                     site.follow("Restoring a VM from an export", 1), re.S)
    with pytest.raises(CommandFailed, match="could repeat swaps 2-2"):
        cluster.keel("vm", "start", "teller-2")
    site.shell("swaps=2-2\n" + SECTIONS["Restoring a VM from an export"][2])
    assert cluster.send("teller-2", "count") == "settled 1 refused 0"
    assert [entry["number"] for entry in cluster.audit() if entry["kind"] == "applied"] == [1, 2]
    assert json.loads((site.folder / "backup/vm.json").read_text())["id"] != cluster.vm("teller-2")["id"]


def test_restoring_a_vm_that_is_held_for_calls(site):
    for host in HOSTS:
        with open(site.folder / "etc" / host / "keeld.toml", "a") as settings:
            settings.write('\n[outlets.ledger]\nkind = "vm"\nvm = "ledger"\n')
        site.signal(signal.SIGHUP, host)
        wait_for(lambda: "read again" in (site.folder / f"units/keel@{host}.log").read_text(), host)
    site.follow("Restoring a VM from an export")
    site.cluster.keel("vm", "delete", "teller")
    assert "--calls" in site.follow("Restoring a VM from an export", 1)
    site.shell("swaps=\n" + SECTIONS["Restoring a VM from an export"][2])
    assert site.cluster.send("teller-2", "count") == "settled 0 refused 0"


def test_no_block_of_the_runbook_is_left_out():
    source = "".join((HERE / f"test_{name}.py").read_text() for name in ("runbook", "gate", "restores"))
    for section, blocks in SECTIONS.items():
        for number in range(len(blocks)):
            assert any(use in source for use in (f'"{section}"' + (f", {number})" if number else ")"),
                                                 f'"{section}"][{number}]')), (section, number)
