"""The kernel of 0.5.0 takes a thread for idle that waits for a read, which its holder must not trust."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier, root  # noqa: F401
from declarations import ON_EXIT
from harness import wait_for
from https_receiver import Gate, Receiver, response
from test_restart import REFUSED, keel
from upgrade.servers import HOSTS
from upgrade.test_old_roots import upgrade_together
from upgrade.test_rolling import PLACES, Operator, site  # noqa: F401


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_read_between_two_payments_is_no_idle_moment_under_an_old_kernel(
        site, root, tmp_path):  # noqa: F811
    c, gate, till = site.cluster, Gate(), Cashier(site.cluster)
    with Receiver(c, tmp_path) as bank:
        bank.scripts["/v1/credit"] = [lambda seen: gate(seen) if seen.method == "GET" else response()] * 999
        for host in HOSTS:
            site.stop(host)
            with open(site.folder(host) / "keeld.toml", "a") as settings:
                settings.write(bank.table("plain"))
            Operator(site).start(host)
        site.keel("vm", "create", till.name, "--root", root, "--program", "/cashier", "--memory", 128,
                  "--disk", 64, "--http", 8080, "--outlet", "plain", "--env", "OUTLET=plain", "--env",
                  "FINISHES=1", *PLACES)
        upgrade_together(site)
        assert c.wait_for_vm(till.name, lambda vm: vm["protected"] and vm["old_kernel"], timeout=120)
        c.keel("host", "raise-level")
        till.ask("/convert")
        wait_for(lambda: len(bank.arrivals["/v1/credit"]) == 2, "the read")
        assert till.refusal() == "undeclared"
        assert keel(c, "vm", "delete", till.name).returncode == REFUSED
        c.keel("vm", "set", till.name, *ON_EXIT)
        with ThreadPoolExecutor() as pool:
            restart = pool.submit(till.restart)
            till.await_console("closing")
            gate.open()
        assert (restart.result().returncode, till.booked()) == (0, ["debit", "credit"])
