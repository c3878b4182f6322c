"""A service from 0.4.0 is exposed once the level has risen, and takes requests once it has been restarted."""

import pytest

from harness import BUILD, CommandFailed
from test_gateway import MIB, ask, program, refusal  # noqa: F401
from test_http_outlets import program as relay  # noqa: F401
from upgrade.servers import H1, HOSTS
from upgrade.test_rolling import PLACES, Operator, site  # noqa: F401
from upgrade.test_waits_for_level import wait_until_it_passes


def test_an_old_kernel_runs_none_of_the_gateways_requests(site, program, relay):  # noqa: F811
    c, expose = site.cluster, ["expose", "vm", "old.example"]
    site.keel("vm", "create", "vm", "--program", program, "--http", 8080, *PLACES)
    with pytest.raises(CommandFailed, match="older_host"):
        c.keel("vm", *expose)
    for host in HOSTS:
        c.wait_until_protected("vm", timeout=120)
        site.stop(host)
        settings = site.folder(host) / "keeld.toml"
        settings.write_text(f'gateway_address = "{c.gateway(host)}"\n{settings.read_text()}'
                            '[outlets.peer]\nkind = "vm"\nvm = "vm"\n')
        site.installed[host] = BUILD
        Operator(site).start(host)
    c.wait_until_protected("vm", timeout=120)
    with pytest.raises(CommandFailed, match="raise-level"):
        c.keel("vm", *expose)
    create_caller = ["create", "caller", "--program", relay, "--http", 8080, "--outlet", "peer", *PLACES]
    with pytest.raises(CommandFailed, match="raise-level"):
        c.keel("vm", *create_caller)
    c.keel("host", "raise-level")
    wait_until_it_passes(c, expose)
    wait_until_it_passes(c, create_caller)

    def call(number):
        order = b'{"method": "POST", "path": "/peer/?tag=call"}'
        return c.call("PUT", f"/v1/vms/caller/inbox/a/{number}", order, patience=30).body

    def send(body):
        return ask(c, "old.example", "/?tag=new", body, {"Idempotency-Key": "k"}, via=H1)

    for body in (b"small", b"x" * MIB):
        assert refusal(send(body)) == (502, "old-kernel", True)
    assert b'"status":503' in call(1)
    assert c.call("PUT", "/v1/vms/vm/inbox/a/1?path=/runs", patience=30).body.endswith(b"\r\n\r\n{}")
    c.keel("vm", "restart", "vm", "--program", program)
    assert send(b"another").json()["run"] == 1
    assert b'"status":200' in call(2)
