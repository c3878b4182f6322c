"""Until the level is raised, a service with this release's kernel can run on a host of 0.4.0."""

import pytest

from harness import BUILD, CommandFailed
from test_files import PYTHON, console, python_root
from test_languages import GO, SOURCES, output
from test_owed_swaps import ask, refusal
from test_restart import start
from upgrade.servers import H1, H2
from upgrade.test_rolling import PLACES, Operator, site  # noqa: F401

FORKER = """
import os, socket
listener = socket.create_server(("", 8080))
modules = ["_sqlite3", "_json"]
while True:
    with listener.accept()[0] as caller:
        caller.recv(9999)
        try:
            said = b"forked" if os.fork() else os._exit(0)
        except OSError:
            said = b"refused"
        __import__(modules.pop())  # Each maps a library.
        caller.sendall(b"HTTP/1.0 200 OK\\r\\n\\r\\n" + said)
"""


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

    # An older host would not hold the next program back for them.
    assert refusal(c, "vm", "--finish-within", 0, program=debtor) == "older_host"
    assert ask(c, "vm", "/post?0") == "2"


def test_a_program_with_a_root_gets_no_processes_and_so_runs_on_an_older_host(site, tmp_path):  # noqa: F811
    c = site.cluster
    Operator(site).install(H2, BUILD)
    options = ["--root", python_root(tmp_path / "root"), "--program", PYTHON, "--memory", 128, "--http", 8080,
               *PLACES, "--", "-c", FORKER]
    with pytest.raises(CommandFailed, match="a user or a working folder only after|only Keel sets"):
        c.keel("vm", "create", "other", "--env", "KEEL_USER=1:1", *options)
    c.keel("vm", "create", "vm", *options)
    assert c.wait_until_protected("vm")["primary"] == H2
    assert ask(c, "vm", "/") == "refused" and "`keel host raise-level`" in console(c, "vm")
    c.keel("vm", "move", "vm", to=H1, timeout=120)
    assert ask(c, "vm", "/") == "refused" and c.vm("vm")["primary"] == H1
