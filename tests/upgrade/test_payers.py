"""Payers that 0.6.0 started are upgraded under load, declared and restarted, and pay everything once."""

from contextlib import ExitStack, contextmanager

from cashier import Cashier, root  # noqa: F401
from harness import BUILD, Teller, tally, wait_for
from https_receiver import Receiver
from test_owed_swaps import acknowledge, ask, debtor, keys_at_bank, owed, summary  # noqa: F401
from test_restart import REFUSED, STARTER, keel, repeating, start, started
from test_services import parsed
from upgrade.customers import Customers
from upgrade.servers import H1, H2, H3, HOSTS, PLACES
from upgrade.test_rolling import WITH_LEDGER, Operator, exported_file, level, roots  # noqa: F401
from upgrade.veteran import KEYED

ON_REQUEST = "pays=on-request"


class Callers:
    """Of a cashier that pays an HTTPS bank for each request."""

    def __init__(self, cluster, vm):
        self.cluster, self.vm, self.confirmed = cluster, vm, []

    def pay(self, thread, turn):
        name = f"{self.vm}-{thread}-{turn}"
        answer = self.cluster.call("PUT", f"/v1/vms/{self.vm}/inbox/c{thread}/{turn}?path=/pay?{name}",
                                   timeout=120)
        assert answer.status == 200 and parsed(answer.body).status == 200, answer.body
        self.confirmed.append(name)

    @contextmanager
    def paying(self):
        with repeating(self.pay, threads=2):
            yield self

    def wait_for_progress(self):
        goal = len(self.confirmed) + 5
        wait_for(lambda: len(self.confirmed) >= goal, f"replies from {self.vm}", 90)


def undeclared(c):
    """The VMs that `keel status` asks to have declared."""
    return set(c.keel("status")["undeclared_payers"])


def test_payers_are_upgraded_declared_and_restarted(site, roots, root, debtor, tmp_path):  # noqa: F811
    c, operator = site.cluster, Operator(site)
    cashier = ["--root", root, "--program", "/cashier", "--disk", 64, "--memory", 128, "--http", 8080]
    programs = {"go": "/settle", "teller": site.build / "guests/settle", "keyed": "/cashier",
                "plain": "/cashier"}

    def create(vm, *options):
        site.keel("vm", "create", vm, *PLACES, *options)

    def run_payroll(run):
        started(c, "restart", "payroll", "--run", run, "--", f"pay=wages-{run}", "exit=0")

    with Receiver(c, tmp_path) as bank, ExitStack() as load:
        site.configure(bank.table("plain") + bank.table("keyed", KEYED))
        c.bank("behave", reply_ms=[10, 30])
        create("go", "--root", roots / "go", "--program", "/settle", *WITH_LEDGER)
        create("teller", "--program", programs["teller"])
        create("keyed", *cashier, "--outlet", "keyed", "--env", "OUTLET=keyed", "--env", "KEYED=1")
        create("plain", *cashier, "--outlet", "plain", "--env", "OUTLET=plain")
        for vm in programs:
            site.keel("vm", "label", vm, ON_REQUEST)
        create("sweeper", *cashier)
        Cashier(c, "sweeper").ask("/transfer")
        create("payroll", "--program", STARTER, "--kind", "job", "--run", "january", "--",
               "pay=wages-january")
        create("debtor", "--program", debtor, "--http", 8080, "--restart", "always")
        ask(c, "debtor", "/post?2")
        c.wait_for_vm("debtor", lambda vm: vm["swaps_answered"] == 2)
        keel(c, "vm", "send", "debtor", "", "--path", "/crash")
        c.wait_for_vm("debtor", lambda vm: vm["held"])

        customers = load.enter_context(Customers(c, "go").paying())
        teller = load.enter_context(Teller(c, "teller"))
        callers = {vm: load.enter_context(Callers(c, vm).paying()) for vm in ("keyed", "plain")}
        operator.clients = {"go": customers, "teller": teller} | callers
        operator.settle()

        operator.install(H1, BUILD)
        operator.move_all(H1)
        operator.move_all(H2)
        for host in HOSTS[1:]:
            operator.install(host, BUILD)
        assert (level(c), c.keel("host", "raise-level")["level"]) == (8, 10)

        # Their guests still have the old kernel, and already follow the rule.
        # The teller has no port, so it counts as an unfinished job.
        wait_for(lambda: undeclared(c) == {"go", "keyed", "plain", "sweeper"}, "the status to name them")
        for vm, program in (programs | {"sweeper": "/cashier"}).items():
            for refused in (start(c, "restart", vm, program=program), keel(c, "vm", "delete", vm)):
                assert refused.returncode == REFUSED, (vm, refused.stderr)
        operator.settle()

        c.keel("vm", "set", ON_REQUEST, "--safe-to-end", "between-requests")
        wait_for(lambda: undeclared(c) == {"sweeper"}, "the status to name only the one that is left")
        operator.move_all(H3)
        for release in (2, 3):  # The first restart ends the old kernel, and the second this build's.
            for vm, program in programs.items():
                started(c, "restart", vm, "--env", f"V={release}", program=program)
                assert not [swap for swap in owed(c, vm)["swaps"] if swap["program"] == "ended"]
            operator.settle()

        assert start(c, "restart", "payroll", "--run", "february").returncode == REFUSED  # It is unfinished.
        assert c.send("payroll", "do pay=taxes-january") == "1"
        c.wait_for_vm("payroll", lambda vm: vm["swaps_answered"] == 2)
        c.send("payroll", "then exit=0")
        c.wait_for_vm("payroll", lambda vm: vm["state"] == "exited")
        start(c, "restart", "payroll", "--run", "january")
        run_payroll("february")
        run_payroll("february")

        assert c.vm("debtor")["held"]
        assert summary(owed(c, "debtor")) == [("ended", 1, "made", "v1"), ("ended", 2, "made", "v2")]
        acknowledge(c, "debtor")
        assert ask(c, "debtor", "/post?0") == "0"
        load.close()

    assert customers.balances() == customers.at_bank(c.audit()) == customers.in_ledger(tmp_path / "go")
    settled = tally(c, teller)
    assert (settled.applied, settled.lost, settled.wrong_replies) == (settled.sent, 0, 0)
    assert len(keys_at_bank(c, "teller")) == settled.sent
    arrived = [seen.body.decode() for seen in bank.arrivals["/v1/credit"]]
    for vm, its in callers.items():
        booked = exported_file(c, vm, "/ledger", tmp_path / vm).split()
        # A call may arrive again only under its key, which is its body here.
        paid = [name for name in (arrived if vm == "plain" else set(arrived)) if name.startswith(vm)]
        assert sorted(paid) == sorted(booked) == sorted(its.confirmed)
    assert all(seen.headers["Idempotency-Key"] == seen.body.decode()
               for seen in bank.arrivals["/v1/credit"] if seen.body.startswith(b"keyed"))
    assert keys_at_bank(c, "payroll") == ["wages-january", "taxes-january", "wages-february"]
    assert len(keys_at_bank(c, "debtor")) == 2

    c.keel("vm", "stop", "sweeper")
    legs = [key.partition("@")[0] for key in keys_at_bank(c, "sweeper")]
    assert legs and legs == [f"{('debit', 'credit')[n % 2]}-{n // 2}" for n in range(len(legs))]
