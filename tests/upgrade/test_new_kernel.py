"""Until the level is raised, a service with this release's kernel can run on a host of 0.4.0."""

from harness import BUILD
from test_languages import GO, SOURCES, output
from test_owed_swaps import ask
from test_restart import start
from upgrade.servers import H1, H2
from upgrade.test_rolling import PLACES, Operator, site  # noqa: F401


def test_an_older_host_makes_its_swaps_and_forgets_nothing_that_it_is_owed(site, tmp_path):  # noqa: F811
    c, debtor, operator = site.cluster, tmp_path / "debtor", Operator(site)
    output(GO, "build", "-o", debtor, SOURCES / "debtor.go")
    operator.install(H2, BUILD)
    site.keel("vm", "create", "vm", "--program", debtor, "--http", 8080, *PLACES)
    ask(c, "vm", "/post?1")
    assert c.wait_until_protected("vm")["primary"] == H2

    site.crash(H2)
    assert ask(c, "vm", "/post?1") == "2"
    operator.start(H2)
    c.wait_until_protected("vm", timeout=120)
    c.keel("vm", "move", "vm", to=H1, timeout=120)
    c.wait_for_vm("vm", lambda vm: vm["swaps_answered"] == 2)
    assert "not upgraded" in ask(c, "vm", "/outlet?owed")
    refused = start(c, "restart", "vm", "--up-after", 0, "--timeout", 15, program=debtor)
    assert refused.returncode != 0 and "waits for the outcome of a swap" in refused.stderr

    c.keel("vm", "move", "vm", to=H2, timeout=120)
    assert ask(c, "vm", "/post?0") == "2"
    listing = c.get("/v1/vms/vm/swaps", via=[H2])["swaps"]
    assert [(swap["number"], swap["outcome"]) for swap in listing] == [(1, "made"), (2, "made")]
