"""A cluster below level 8 goes on under this build once its older hosts have stopped."""

import json
from contextlib import ExitStack, suppress

import pytest

from declarations import BETWEEN_REQUESTS
from harness import BUILD, CommandFailed, Teller, wait_for
from upgrade.customers import CLIENTS, Customers
from upgrade.servers import H1, H2, H3, H4, PLACES, released_build
from upgrade.stored import OLDEST_ROLLING, after, guest, released_client
from upgrade.test_rolling import (THIS_TREE, Operator, Payroll, check_books, level, old_kernels,
                                  refusals)

ANSWERED = 8  # Requests of each customer.


def business(site, folder):
    """It ends with a request of each customer open, and a swap that the bank has not had."""
    c, api = site.cluster, site.cluster.api()
    (root := folder / "root").mkdir()
    guest(folder, "veteran").rename(root / "settle")
    site.keel("vm", "create", "shop", "--root", root, "--program", "/settle", "--http", 8080, "--disk", 16,
              "--up-after", 60, *PLACES)
    site.keel("vm", "create", "teller", "--program", guest(folder, "settle", site.build), *PLACES)
    customers, payroll = Customers(c, "shop"), Payroll(c, folder)
    payroll.pay_ten_more(site.build / "python")
    for number in range(1, ANSWERED + 1):
        for client in range(CLIENTS):
            customers.pay_once(api, client, number)
    site.crash("bank")
    for client in range(CLIENTS):
        with suppress(TimeoutError):
            customers.pay_once(api, client, ANSWERED + 1, timeout=0)
    api.close()
    now = c.wait_for_vm("shop", lambda vm: vm["swaps_issued"] > vm["swaps_answered"])
    c.wait_for_vm("shop", lambda vm: vm["committed"] >= now["checkpoint"])
    return customers.credits, payroll.salaries


class Business:
    """The past's clients go on."""

    def __init__(self, site, folder, load):
        self.cluster, self.folder = site.cluster, folder
        self.customers = Customers(site.cluster, "shop", ANSWERED)
        self.payroll = Payroll(site.cluster, folder)
        credits, self.payroll.salaries = site.notes
        self.customers.credits = [tuple(credit) for credit in credits]
        self.operator = Operator(site)
        self.teller = load.enter_context(Teller(site.cluster, "teller"))
        self.operator.clients = {"shop": load.enter_context(self.customers.paying()), "teller": self.teller}
        self.operator.settle()

    def renew_kernels(self, release):
        c = self.cluster
        assert refusals(c) == 0 and "shop" in old_kernels(c)
        assert "(old kernel)" in self.operator.site.keel("vm", "list")
        with pytest.raises(CommandFailed, match="nothing says when it is safe to end"):
            c.keel("vm", "restart", "shop", program="/settle")
        for vm in ("shop", "teller"):
            c.keel("vm", "set", vm, *BETWEEN_REQUESTS)
        if release < "0.5.0":  # Its kernel cannot say what its program is owed.
            with pytest.raises(CommandFailed, match="too old to say"):
                c.keel("vm", "restart", "shop", program="/settle")
        (self.folder / "root/version").write_text("later")
        self.operator.restart("shop", "--reconciles", "--program", "/settle", "--root", self.folder / "root")
        self.operator.restart("teller", "--program", BUILD / "guests/settle")
        assert old_kernels(c) == set()

    def go_back(self):
        """The earlier release does not reconcile, so it waits for the entry that its old kernel left."""
        c = self.cluster
        [entry] = [swap for swap in c.keel("vm", "swaps", "shop")["swaps"] if swap["program"] == "ended"]
        assert entry["unreported"]
        c.keel("vm", "swaps", "shop", acknowledge=entry["id"])
        c.keel("vm", "restart", "shop", back=True, timeout=120)
        self.operator.settle()

    def check_books(self, restarts):
        self.payroll.check()
        check_books(self.cluster, {"shop": self.customers}, self.teller, self.folder, restarts)


@after(business, "0.2.0", "0.3.0", "0.4.0", "0.5.0")
def test_a_crashed_business_goes_on_under_load(crashed, past, tmp_path):
    site, c = crashed, crashed.cluster
    site.start("lease", "bank", H1, H2, H3)  # A host that stays down holds nobody up.
    assert all(site.await_start(host) for host in (H1, H2, H3))
    assert level(c) == 8
    with ExitStack() as load:
        business = Business(site, tmp_path, load)
        operator = business.operator
        operator.start(H4)
        business.payroll.pay_ten_more(released_client(past.release, tmp_path))
        operator.move_all(H1)
        operator.crash(H1)
        business.renew_kernels(past.release)
        assert c.keel("host", "raise-level")["level"] == 10
        if past.release == "0.4.0":
            business.go_back()
        operator.move_all(H2)
        operator.crash(H2)
        business.payroll.pay_ten_more(THIS_TREE / "python")
    business.check_books(restarts=2 if past.release == "0.4.0" else 1)


@after(business, "0.5.0")
def test_a_host_waits_beside_older_ones_until_they_raise_the_level(crashed, tmp_path):
    site, c = crashed, crashed.cluster
    site.build = old = released_build(OLDEST_ROLLING)
    site.start_all()
    with ExitStack() as load:
        business = Business(site, tmp_path, load)

        def install(build):
            site.stop(H1)
            site.installed[H1] = build
            site.start(H1)

        def await_refusal():
            wait_for(lambda: "upgraded together" in site.trouble(H1), "the new host to say why it waits")
            with pytest.raises(TimeoutError):
                c.call("POST", f"/v1/hosts/{H4}/cordon", via=[H1], timeout=0)
            for client in business.operator.clients.values():
                client.wait_for_progress()

        install(BUILD)
        await_refusal()
        install(old)  # It has changed nothing, and so can go back.
        assert site.await_start(H1)
        business.operator.settle()
        assert level(c) == 7

        install(BUILD)
        await_refusal()
        assert json.loads(site.keel("--json", "host", "raise-level"))["level"] == 8
        assert site.await_start(H1)
        business.operator.settle()
        business.operator.move_all(H1)
    business.check_books(restarts=0)
