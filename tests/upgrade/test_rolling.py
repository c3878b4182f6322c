"""A released cluster is upgraded while its services take payments."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from declarations import BETWEEN_REQUESTS
from harness import BUILD, CommandFailed, Teller, tally, wait_for
from harness.cluster import run
from test_languages import GO
from upgrade.customers import ACCOUNTS, Customers
from upgrade.first_release import applied_keys
from upgrade.servers import H1, H2, H3, H4, HOSTS, PLACES
from upgrade.stored import from_each_rolling, on_demand

THIS_TREE = Path(__file__).parents[2]
WITH_LEDGER = ("--http", 8080, "--env", "JOURNAL=/journal", "--disk", 256, "--up-after", 60)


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


class Payroll:
    """A client with a journal."""

    def __init__(self, cluster, folder):
        self.cluster, self.journal, self.salaries = cluster, folder / "pay", []

    def pay_ten_more(self, packages):
        """With the client in that folder, which asks for all the earlier ones again."""
        keys = len(self.salaries) + 10
        command = [sys.executable, "-B", "-c", KILLED_PAYROLL, self.cluster.profile, self.journal, str(keys)]
        replies = subprocess.run(command, env={"PYTHONPATH": str(packages)}, stdout=subprocess.PIPE,
                                 text=True).stdout.splitlines()
        assert len(replies) == keys and replies[:-10] == self.salaries
        self.salaries = replies

    def check(self):
        paid = sum(key.startswith("salary-") for key in applied_keys(self.cluster.audit()))
        assert paid == len(self.salaries)


class Business:
    """Three VMs of the site's release under load, and a payroll."""

    def __init__(self, site, roots, folder, load):
        self.cluster, self.roots, self.folder, self.old = site.cluster, roots, folder, site.build
        site.keel("vm", "create", "go", "--program", roots / "go/settle", "--http", 8080, *PLACES)
        site.keel("vm", "create", "python", "--root", roots / "python", "--program", "/usr/bin/python3",
                  "--memory", 128, *WITH_LEDGER, *PLACES, "--", "/settle.py")
        site.keel("vm", "create", "teller", "--program", self.old / "guests/settle", *PLACES)
        self.services = {vm: load.enter_context(Customers(self.cluster, vm).paying())
                         for vm in ("go", "python")}
        self.teller = load.enter_context(Teller(self.cluster, "teller"))
        self.operator = Operator(site)
        self.operator.clients = self.services | {"teller": self.teller}
        self.payroll = Payroll(self.cluster, folder)
        self.pay_ten_more(self.old)

    def pay_ten_more(self, tree):
        self.payroll.pay_ten_more(tree / "python")

    def restart_all(self):
        assert refusals(self.cluster) == 0
        with open(self.roots / "python/settle.py", "a") as source:
            source.write("# A later release.\n")
        with pytest.raises(CommandFailed, match="nothing says when it is safe to end"):
            self.cluster.keel("vm", "restart", "go", program=self.roots / "go/settle")
        for vm in ("go", "python", "teller"):
            self.cluster.keel("vm", "set", vm, *BETWEEN_REQUESTS)
        self.operator.restart("python", "--reconciles", "--program", "/usr/bin/python3", "--root",
                              self.roots / "python")
        self.operator.restart("go", "--reconciles", "--program", self.roots / "go/settle", "--env", "NEW=1")
        self.operator.restart("teller", "--program", BUILD / "guests/settle")
        assert old_kernels(self.cluster) == set()

    def check_books(self, restarts):
        self.payroll.check()
        check_books(self.cluster, self.services, self.teller, self.folder, restarts)


def level(cluster):
    return cluster.keel("status")["versions"]["level"]


@from_each_rolling
def test_a_release_is_upgraded_one_host_at_a_time_under_load(site, roots, tmp_path):
    cluster, old, old_level = site.cluster, site.build, level(site.cluster)
    with ExitStack() as load:
        business = Business(site, roots, tmp_path, load)
        operator = business.operator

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
        late = load.enter_context(Customers(cluster, "late").paying())
        business.services["late"] = operator.clients["late"] = late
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
        business.pay_ten_more(old)
        operator.crash(H1)
        operator.install(H1, BUILD)

        assert level(cluster) == old_level
        assert cluster.keel("host", "raise-level")["level"] == 10
        operator.install(H1, BUILD)
        operator.move_all(H3)
        operator.crash(H3)
        business.pay_ten_more(old)

        business.restart_all()
        cluster.keel("vm", "restart", "go", back=True, timeout=120)
        operator.settle()
        business.pay_ten_more(THIS_TREE)
    business.check_books(restarts=3)


@on_demand
@pytest.mark.parametrize("site", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"], indirect=True)
def test_an_earlier_release_is_upgraded_on_all_hosts_together(site, roots, tmp_path):
    """The memory of Go and Python is too large to store, so test_lift.py has only a service in C."""
    cluster, old = site.cluster, site.build
    with ExitStack() as load:
        business = Business(site, roots, tmp_path, load)
        operator = business.operator

        # One new host among running old ones does nothing, says why, and can go back.
        site.stop(H1)
        site.installed[H1] = BUILD
        site.start(H1)
        wait_for(lambda: "upgraded together" in site.trouble(H1), "the new host to say why it waits")
        for client in operator.clients.values():
            client.wait_for_progress()
        site.stop(H1)
        site.installed[H1] = old
        operator.start(H1)
        operator.settle()
        assert json.loads(site.keel("--json", "status"))["versions"]["level"] < 8

        # A host that stays down holds nobody up, and cannot return as it was.
        site.crash(*HOSTS)
        site.installed = dict.fromkeys((H1, H2, H3), BUILD)
        site.start(H1, H2, H3)
        assert all(site.await_start(host) for host in (H1, H2, H3))
        assert level(cluster) == 8
        site.start(H4)
        assert site.processes[H4].wait(60) == 3
        site.installed[H4] = BUILD
        operator.start(H4)
        operator.settle()
        business.pay_ten_more(old)
        operator.move_all(H1)
        operator.crash(H1)

        assert old_kernels(cluster) >= {"go", "python"}
        business.restart_all()
        assert cluster.keel("host", "raise-level")["level"] == 10
        operator.move_all(H2)
        operator.crash(H2)
        business.pay_ten_more(THIS_TREE)
    business.check_books(restarts=2)
