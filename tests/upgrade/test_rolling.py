"""A cluster of release 0.2.0 or 0.3.0 is upgraded one host at a time, while its services take payments."""

import os
import shutil
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import BUILD, Cluster, CommandFailed, Teller, tally, wait_for
from harness.cluster import run
from test_languages import GO
from upgrade.customers import ACCOUNTS, Customers
from upgrade.past import applied_keys
from upgrade.servers import H1, H2, H3, H4, HOSTS, Site, erase_data, released_build, write_folders

PLACES = ("--hosts", f"{H2},{H3},{H1}", "--timeout", 120)
WITH_LEDGER = ("--http", 8080, "--env", "JOURNAL=/journal", "--disk", 256, "--up-after", 60)


@pytest.fixture
def site(tmp_path, request):
    released = released_build(getattr(request, "param", "0.2.0"))
    write_folders(released / "bin/keel", tmp_path / "prod")
    try:
        with Site.open(tmp_path / "prod", released) as site:
            site.start_all()
            yield site
            assert all(process.poll() is None for process in site.processes.values()), "a server ended"
    finally:
        erase_data(tmp_path / "prod")


@pytest.fixture
def roots(site, tmp_path):
    """With the examples as they were released."""
    folder, examples = tmp_path / "roots", site.build / "examples"
    run(examples / "python/make-root", folder / "python")
    subprocess.run([GO, "build", "-o", folder / "go/settle", examples / "go/settle.go"], check=True,
                   env=os.environ | {"CGO_ENABLED": "0"})
    yield folder
    shutil.rmtree(folder)


class Operator:
    """After each step, every VM must serve and be protected again."""

    def __init__(self, site):
        self.site, self.cluster = site, site.cluster
        self.clients = {}

    def settle(self):
        for vm, client in self.clients.items():
            client.wait_for_progress()
            self.cluster.wait_until_protected(vm, timeout=120)

    def start(self, host):
        self.site.start(host)
        assert self.site.await_start(host), (self.site.folder(host) / "output.log").read_text()[-2000:]

    def await_ok_to_stop(self, host):
        def ok():
            with suppress(CommandFailed):
                return self.site.keel("host", "ok-to-stop", host)
        wait_for(ok, f"the cluster to do without {host}", 120)

    def install(self, host, build):
        """As the runbook says, with the released command."""
        self.site.keel("host", "drain", host, "--timeout", 120)
        self.await_ok_to_stop(host)
        self.site.stop(host)
        self.site.installed[host] = build
        self.start(host)
        self.site.keel("host", "uncordon", host)
        self.settle()

    def move_all(self, host):
        for vm in self.clients:
            assert self.cluster.keel("vm", "move", vm, to=host, timeout=120)["primary"] == host
        self.settle()

    def crash(self, host):
        """Another host runs each VM before this one is back."""
        self.site.crash(host)
        for client in self.clients.values():
            client.wait_for_progress()
        self.start(host)
        self.settle()

    def restart(self, vm, *options):
        self.cluster.keel("vm", "restart", vm, "--finish-within", 60, "--timeout", 120, "--up-after", 60,
                          *options)
        self.settle()


def exported_file(cluster, vm, path, folder):
    cluster.keel("vm", "export", vm, folder)
    text = run("/sbin/debugfs", "-R", f"cat {path}", folder / "disk.img")
    shutil.rmtree(folder)
    return text


def refusals(cluster):
    """A service's swap is refused only if it has forgotten a balance."""
    return sum(entry["kind"] == "applied" and not entry["swapped"] for entry in cluster.audit())


def old_kernels(cluster):
    return {vm["name"] for vm in cluster.keel("vm", "list")["vms"] if vm["old_kernel"]}


def test_a_released_cluster_is_upgraded_under_load_and_loses_nothing(site, roots, tmp_path):
    cluster, old = site.cluster, site.build
    operator = Operator(site)
    site.keel("vm", "create", "go", "--program", roots / "go/settle", "--http", 8080, *PLACES)
    site.keel("vm", "create", "python", "--root", roots / "python", "--program", "/usr/bin/python3",
              "--memory", 128, *WITH_LEDGER, *PLACES, "--", "/settle.py")
    site.keel("vm", "create", "teller", "--program", old / "guests/settle", *PLACES)

    with ExitStack() as load:
        services = {vm: load.enter_context(Customers(cluster, vm).paying()) for vm in ("go", "python")}
        teller = load.enter_context(Teller(cluster, "teller"))
        operator.clients = services | {"teller": teller}
        operator.settle()

        # H1 is the only new host, so what leaves it goes to an old one. That includes a guest with this
        # build's kernel, which H1 creates.
        operator.install(H1, BUILD)
        with pytest.raises(CommandFailed, match="upgrade or remove"):
            cluster.keel("host", "raise-level")
        operator.move_all(H1)
        only_h1 = site.directory / "only-h1.toml"
        only_h1.write_text("".join(line for line in cluster.profile.read_text().splitlines(keepends=True)
                                   if not any(host in line for host in (H2, H3, H4))))
        run(BUILD / "bin/keel", "--profile", only_h1, "vm", "create", "late", "--root", roots / "go",
            "--program", "/settle", *WITH_LEDGER, "--hosts", f"{H1},{H2},{H3}", "--timeout", 120)
        for host in (H1, H2, H1, H2):  # Each build lays a root over what the other has left.
            cluster.keel("vm", "move", "late", to=host, timeout=120)
            (roots / "go/version").write_text(version := f"{next(cluster.numbers)}")
            operator.restart("late", "--program", "/settle", "--root", roots / "go")
            assert exported_file(cluster, "late", "/version", tmp_path / "files") == version
        cluster.keel("vm", "move", "late", to=H1, timeout=120)
        operator.restart("late", "--program", "/settle")
        assert exported_file(cluster, "late", "/version", tmp_path / "files") == version
        services["late"] = operator.clients["late"] = load.enter_context(Customers(cluster, "late").paying())
        operator.move_all(H2)
        operator.move_all(H1)
        operator.crash(H1)

        # The old program opens what the new one has written, and runs the VMs from it.
        operator.install(H1, old)
        operator.move_all(H1)

        # H1 is the only old host, so what leaves it goes to a new one.
        for host in (H2, H3, H4):
            operator.install(host, BUILD)
        operator.move_all(H1)
        operator.crash(H1)
        operator.install(H1, BUILD)

        assert cluster.keel("status")["versions"]["level"] == 4
        assert cluster.keel("host", "raise-level")["level"] > 4
        for host in HOSTS[:2]:
            operator.install(host, BUILD)
        for host in HOSTS[2:]:
            operator.move_all(host)
            operator.crash(host)
        assert refusals(cluster) == 0

        # These three still have the released kernel.
        assert old_kernels(cluster) >= {"go", "python"} and "late" not in old_kernels(cluster)
        assert "(old kernel)" in run(BUILD / "bin/keel", "--profile", cluster.profile, "vm", "list")
        with open(roots / "python/settle.py", "a") as source:
            source.write("# A later release.\n")
        operator.restart("python", "--program", "/usr/bin/python3", "--root", roots / "python")
        operator.restart("go", "--program", roots / "go/settle")
        operator.restart("teller", "--program", BUILD / "guests/settle")
        operator.crash(H4)
        assert old_kernels(cluster) == set()

    check_books(cluster, services, teller, tmp_path, restarts=2)


def check_books(cluster, services, teller, tmp_path, restarts):
    audit = cluster.audit()
    assert not [entry for entry in audit if entry["kind"] == "resent"]
    assert refusals(cluster) <= restarts * ACCOUNTS
    for vm, customers in services.items():
        assert customers.balances() == customers.at_bank(audit), vm
        assert vm == "go" or customers.in_ledger(tmp_path / vm) == customers.balances(), vm
    settled = tally(cluster, teller)
    assert (settled.applied, settled.lost, settled.wrong_replies) == (settled.sent, 0, 0)
    assert sum(key.startswith("teller/") for key in applied_keys(audit)) == settled.sent


KILLED_PAYROLL = """
import os, signal, sys
from keel_client import Client
inbox = Client(sys.argv[1]).inbox("teller", "payroll", journal=sys.argv[2])
for n in range(int(sys.argv[3])):
    print(inbox.send(f"settle salary-{n} paid", key=str(n)).decode(), flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.parametrize("site", ["0.3.0"], indirect=True)
def test_the_last_release_is_upgraded_under_load_with_a_clients_journal(site, roots, tmp_path):
    cluster, old = site.cluster, site.build
    operator = Operator(site)
    site.keel("vm", "create", "go", "--program", roots / "go/settle", "--http", 8080, *PLACES)
    site.keel("vm", "create", "python", "--root", roots / "python", "--program", "/usr/bin/python3",
              "--memory", 128, *WITH_LEDGER, *PLACES, "--", "/settle.py")
    site.keel("vm", "create", "teller", "--program", old / "guests/settle", *PLACES)

    def payroll(tree, keys):
        command = [sys.executable, "-B", "-c", KILLED_PAYROLL, cluster.profile, tmp_path / "pay", str(keys)]
        return subprocess.run(command, env={"PYTHONPATH": str(tree / "python")}, stdout=subprocess.PIPE,
                              text=True).stdout.splitlines()

    with ExitStack() as load:
        services = {vm: load.enter_context(Customers(cluster, vm).paying()) for vm in ("go", "python")}
        teller = load.enter_context(Teller(cluster, "teller"))
        operator.clients = services | {"teller": teller}
        before = payroll(old, 10)

        operator.install(H1, BUILD)
        operator.move_all(H1)
        operator.crash(H1)
        operator.install(H1, old)
        operator.move_all(H1)
        for host in (H2, H3, H4):
            operator.install(host, BUILD)
        operator.move_all(H1)
        mixed = payroll(old, 20)
        operator.crash(H1)
        operator.install(H1, BUILD)

        assert cluster.keel("status")["versions"]["level"] == 5
        assert cluster.keel("host", "raise-level")["level"] == 6
        operator.move_all(H2)
        operator.crash(H2)
        assert refusals(cluster) == 0
        operator.restart("python", "--program", "/usr/bin/python3")
        operator.restart("go", "--program", roots / "go/settle", "--env", "RELEASE=2")
        cluster.keel("vm", "restart", "go", back=True, timeout=120)
        operator.settle()
        after = payroll(Path(__file__).parents[2], 30)

    assert len(after) == 30 and (before, mixed) == (after[:10], after[:20])
    assert sum(key.startswith("salary-") for key in applied_keys(cluster.audit())) == 30
    check_books(cluster, services, teller, tmp_path, restarts=3)


def test_an_export_with_releases_is_not_imported_below_their_level(site, tmp_path):
    with Cluster.start(tmp_path / "new", hosts=3) as new:
        new.create_vm("teller")
        new.keel("vm", "export", "teller", tmp_path / "export")
    with pytest.raises(CommandFailed, match="higher level"):
        site.cluster.keel("vm", "import", "copy", tmp_path / "export")
    assert site.cluster.call("GET", "/v1/vms/copy").status == 404


@pytest.mark.parametrize("site", ["0.1.0"], indirect=True)
def test_a_copy_that_the_first_release_ran_holds_the_next_copy(site, tmp_path):
    site.keel("vm", "create", "teller", "--program", site.build / "guests/settle")
    site.keel("vm", "export", "teller", tmp_path / "export")
    site.keel("vm", "delete", "teller")
    site.keel("vm", "import", "first", tmp_path / "export")
    site.keel("vm", "start", "first")
    for host in HOSTS:
        site.stop(host)
    site.build = BUILD
    site.start(*HOSTS)
    assert all(site.await_start(host) for host in HOSTS)
    second = site.cluster.keel("vm", "import", "second", tmp_path / "export")
    assert "could repeat swaps 1-" in second["reason"]


@pytest.mark.parametrize("site", ["0.3.0"], indirect=True)
def test_beside_older_hosts_a_copy_with_open_swaps_stays_held(site, tmp_path):
    cluster, operator = site.cluster, Operator(site)
    operator.install(H1, BUILD)
    site.keel("vm", "create", "teller", "--program", site.build / "guests/settle", *PLACES)
    site.stop("bank")
    with suppress(TimeoutError):
        cluster.send("teller", "settle a paid", timeout=1)
    cluster.wait_for_vm("teller", lambda vm: vm["swaps_issued"] == 1 and vm["committed"] == vm["checkpoint"])
    cluster.keel("vm", "export", "teller", tmp_path / "export")
    site.keel("vm", "delete", "teller")
    wait_for(lambda: not cluster.get(f"/v1/hosts/{H2}/report")["vms"], "its primary to end")
    operator.start("bank")
    cluster.keel("vm", "import", "copy", tmp_path / "export", "--hosts", f"{H1},{H2},{H3}")
    assert "it has open swaps" in cluster.keel("vm", "move", "copy", to=H2)["reason"]
    assert not applied_keys(cluster.audit())
