"""A service from 0.4.0 can be exposed, and takes requests once it has been restarted."""

from test_gateway import MIB, ask, program, refusal  # noqa: F401
from test_http_outlets import program as relay  # noqa: F401
from upgrade import veteran
from upgrade.servers import H1, PLACES
from upgrade.stored import after


def idle_service(site, folder):
    veteran.create(site, folder, "vm")


@after(idle_service, "0.4.0")
def test_an_old_kernel_runs_none_of_the_gateways_requests(crashed, program, relay):  # noqa: F811
    c = crashed.cluster
    crashed.configure('[outlets.peer]\nkind = "vm"\nvm = "vm"\n', gateways=True)
    crashed.start_all()
    c.wait_until_protected("vm", timeout=120)
    c.keel("vm", "expose", "vm", "old.example")
    c.keel("vm", "create", "caller", "--program", relay, "--http", 8080, "--outlet", "peer", *PLACES)

    def call(number):
        order = b'{"method": "POST", "path": "/peer/?tag=call"}'
        return c.call("PUT", f"/v1/vms/caller/inbox/a/{number}", order, patience=30).body

    def send(body):
        return ask(c, "old.example", "/?tag=new", body, {"Idempotency-Key": "k"}, via=H1)

    for body in (b"small", b"x" * MIB):
        assert refusal(send(body)) == (502, "old-kernel", True)
    assert b'"status":503' in call(1)
    assert veteran.Veteran(c, "vm").ask("/total").body == b"0"
    c.keel("vm", "restart", "vm", "--program", program)
    assert send(b"another").json()["run"] == 1
    assert b'"status":200' in call(2)
