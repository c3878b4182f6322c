"""The kernel of 0.5.0 takes a thread for idle that waits for a read, which its holder must not trust."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from cashier import Cashier
from declarations import ON_EXIT
from harness import wait_for
from https_receiver import Gate, Receiver, response
from test_restart import REFUSED, keel
from upgrade.servers import PLACES
from upgrade.stored import after, guest


def cashier(site, folder):
    (root := folder / "root").mkdir()
    shutil.copy(guest(folder, "veteran"), root / "cashier")
    with Receiver(site.cluster, folder) as bank:
        site.configure(bank.table("plain"))
    site.keel("vm", "create", "till", "--root", root, "--program", "/cashier", "--disk", 16, "--http", 8080,
              "--outlet", "plain", "--env", "FINISHES=1", *PLACES)


@after(cashier, "0.5.0")
def test_a_read_between_two_payments_is_no_idle_moment_under_an_old_kernel(crashed, tmp_path):
    c, gate, till = crashed.cluster, Gate(), Cashier(crashed.cluster)
    with Receiver(c, tmp_path) as bank:
        bank.scripts["/v1/credit"] = [lambda seen: gate(seen) if seen.method == "GET" else response()] * 999
        crashed.configure(bank.table("plain"))
        crashed.start_all()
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
