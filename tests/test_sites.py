"""Six racks in three sites: h1 and h4 are in s1, h2 and h5 in s2, and h3 and h6 in s3."""

import json
import re
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from harness import BUILD, CommandFailed, Teller, keel, tally, wait_for

SITES = ("s1", "s2", "s3")
SETTLE = BUILD / "guests/settle"


def outside(cluster, site):
    return [host for host in cluster.hosts if cluster.servers[host]["site"] != site]


def sites_of(vm):
    return sorted(replica["site"] or "" for replica in vm["replicas"] if replica["member"])


def in_three_sites(vm):
    return vm["protected"] and len(vm["replicas"]) == 3 and sites_of(vm) == list(SITES)


def doctor(cluster, host):
    config = cluster.directory / f"servers/{host}/keeld.toml"
    done = subprocess.run([BUILD / "bin/keel", "--json", "doctor", "--config", config], capture_output=True)
    return next(check for check in json.loads(done.stdout)["checks"] if check["check"] == "sites")


def await_warning(cluster, text, via=()):
    def warned():
        return any(text in warning for warning in cluster.get("/v1/status", via)["sites"]["warnings"])
    wait_for(warned, f"status to say {text}", 60)


def await_safety(cluster):
    def safe():
        status = cluster.get("/v1/status")
        members = status["lease_store"]["members"]
        return (status["sites"]["ok"] and status["hosts"]["up"] == 6 and not status["hosts"]["troubled"]
                and all(member["answers"] and not member["problem"] for member in members))
    wait_for(safe, "every site to be safe to lose", 90)


@contextmanager
def paying(cluster, names):
    with ExitStack() as running:
        tellers = [running.enter_context(Teller(cluster, name, per_s=20)) for name in names]
        yield lambda: [teller.wait_for_progress() for teller in tellers]
    assert tally(cluster, *tellers).exactly_once()


@pytest.fixture
def cluster(start_cluster):
    started = start_cluster(hosts=6, racks=6, sites=3, repair_after=2)
    await_safety(started)
    return started


def test_every_vm_outlasts_the_loss_of_each_site_and_never_has_two_members_in_one(cluster):
    names = [f"vm{number}" for number in range(6)]
    for name in names:
        assert sites_of(cluster.create_vm(name)) == list(SITES)
    wait_for(lambda: doctor(cluster, "h1")["verdict"] == "ok", "doctor to agree")
    with paying(cluster, names) as await_payments:
        for site in SITES:
            others = outside(cluster, site)
            cluster.dev("kill", site)
            await_payments()
            await_warning(cluster, f"keel site lost {site}", others)
            wait_for(lambda: "would pause vm0" in doctor(cluster, others[0])["found"], "doctor to warn")
            cluster.dev("restart", site)
            await_safety(cluster)
            for name in names:
                cluster.wait_for_vm(name, in_three_sites, timeout=90)
    for change in cluster.events(kind="members_changed"):
        assert {cluster.servers[host]["site"] for host in change["detail"].split(",")} == set(SITES)


def test_a_site_that_is_declared_lost_is_repaired_in_the_others_until_it_returns(cluster):
    names = [f"vm{number}" for number in range(3)]
    for name in names:
        cluster.create_vm(name)
    with pytest.raises(CommandFailed, match="is not lost"):
        cluster.keel("site", "lost", "s3", accept_loss=True)
    others = outside(cluster, "s3")
    with paying(cluster, names) as await_payments:
        cluster.dev("kill", "s3")
        await_payments()
        with pytest.raises(CommandFailed, match="three sites, and two are in s1"):
            cluster.keel("vm", "create", "late", program=SETTLE, hosts="h1,h2,h4")
        with pytest.raises(CommandFailed) as shown:
            cluster.keel("site", "lost", "s3")
        plan = json.loads(shown.value.output)
        assert (shown.value.code, plan["hosts"], plan["sites_left"]) == (3, ["h3", "h6"], ["s1", "s2"])
        for name in names:
            cluster.wait_for_vm(name, lambda vm: sites_of(vm) == list(SITES) and not vm["protected"], others)

        cluster.keel("site", "lost", "s3", accept_loss=True)
        cluster.keel("vm", "create", "late", program=SETTLE)
        for name in [*names, "late"]:
            cluster.wait_for_vm(name, lambda vm: vm["protected"] and set(sites_of(vm)) == {"s1", "s2"},
                                others, 90)
        assert [site["lost"] for site in cluster.keel("site", "list")["list"]] == [False, False, True]
        wait_for(lambda: re.search("only two sites.*backups", doctor(cluster, "h1")["found"]), "doctor")
        await_payments()

        cluster.dev("restart", "s3")
        for name in [*names, "late"]:
            cluster.wait_for_vm(name, in_three_sites, timeout=90)
        await_safety(cluster)


def test_a_vm_that_was_placed_before_sites_were_named_is_spread_over_them(start_cluster):
    cluster = start_cluster(hosts=4, stand_ins=False)
    cluster.create_vm("teller", hosts=["h1", "h2", "h4"])
    cluster.keel("host", "cordon", "h3")
    wait_for(lambda: "no site is named" in doctor(cluster, "h1")["found"], "doctor")
    with paying(cluster, ["teller"]):
        for host, site in zip(cluster.hosts, [*SITES, "s1"]):
            config = cluster.directory / f"servers/{host}/keeld.toml"
            config.write_text(f'site = "{site}"\n' + config.read_text())
            cluster.dev("restart", host)
            wait_for(lambda: cluster.call("GET", "/readyz", via=[host]).status == 200, f"{host} to register")
            cluster.wait_until_protected("teller")
        await_warning(cluster, "the loss of s1 would pause teller")
        await_warning(cluster, "set lease_store.sites")
        cluster.keel("host", "uncordon", "h3")
        cluster.wait_for_vm("teller", in_three_sites, timeout=90)


def test_a_vm_can_prefer_a_site(cluster, tmp_path):
    for name in ("one", "two", "three"):
        assert cluster.keel("vm", "create", name, program=SETTLE, prefer_site="s2")["prefer_site"] == "s2"
    assert {event["host"] for event in cluster.events(kind="claimed", detail="create")} <= {"h2", "h5"}
    for command in (["create", "four", "--program", SETTLE], ["set", "one"]):
        with pytest.raises(CommandFailed, match="no host is in a site named s4"):
            cluster.keel("vm", *command, prefer_site="s4")
    assert cluster.keel("vm", "set", "one", prefer_site="s3")["prefer_site"] == "s3"
    assert cluster.keel("vm", "set", "one", prefer_site="")["prefer_site"] is None

    file = tmp_path / "vms.toml"
    for site in ("s1", "s3"):
        file.write_text(f'[[vm]]\nname = "declared"\nprogram = "{SETTLE}"\nkind = "worker"\nup_after_s = 0\n'
                        f'prefer_site = "{site}"\n')
        cluster.keel("apply", file)
        cluster.wait_for_vm("declared", lambda vm: vm["prefer_site"] == site)


def test_a_cluster_file_names_the_site_of_every_server_or_of_none(tmp_path):
    servers = [f'[[{kind}]]\nname = "{kind[0]}{n}"\nsite = "s{n}"\nrack = "r1"\naddress = "127.0.9.{n}"\n'
               for kind in ("host", "lease_member") for n in (1, 2, 3)]
    file = tmp_path / "cluster.toml"
    file.write_text(f'name = "prod"\n{"".join(servers)}[bank]\naddress = "127.0.9.9"\n')
    keel("init", file, dir=tmp_path / "prod")
    written = (tmp_path / "prod/servers/h2/keeld.toml").read_text()
    assert '\nsite = "s2"\n' in written and '\nsites = ["s1", "s2", "s3"]\n' in written
    file.write_text(file.read_text().replace('site = "s3"\n', "", 1))
    with pytest.raises(CommandFailed, match="site must be given for every host and lease member"):
        keel("init", file, dir=tmp_path / "prod")
