"""A kernel of 0.6.0 takes an exit with 0 for the end of a response, which must not make that end clean."""

from cashier import Cashier, swapped
from declarations import BETWEEN_REQUESTS
from test_owed_swaps import owed
from test_restart import keel
from test_safe_to_end import WHOLE, root  # noqa: F401
from upgrade.servers import PLACES
from upgrade.stored import upgrade_together


def test_an_exit_that_ends_a_response_holds_the_next_program(site, root):  # noqa: F811
    c = site.cluster
    cut, whole = Cashier(c, "cut"), Cashier(c, "whole")
    for till in cut, whole:
        site.keel("vm", "create", till.name, "--root", root, "--program", "/cashier", "--memory", 128,
                  "--disk", 64, "--http", 8080, "--restart", "always", *PLACES)
    upgrade_together(site)
    for till in cut, whole:
        c.wait_until_protected(till.name, timeout=120)
        c.keel("vm", "set", till.name, *BETWEEN_REQUESTS)

    whole.ask("/now")
    whole.ask("/recycle")
    whole.wait(lambda vm: vm["state"] == "running" and vm["program"]["restarts"] == 1)

    assert "debited" in keel(c, "vm", "send", cut.name, "", "--path", "/progress").stdout
    assert cut.wait(lambda vm: vm["program"]["restarts"] == 1)["held"]
    assert [swap["value"] for swap in owed(c, cut.name)["swaps"]] == ["debit"]
    assert swapped(c) == [*WHOLE, "debit"]
