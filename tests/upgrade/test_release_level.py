"""What a holder of 0.7.0 would get wrong about a release waits for the level."""

import pytest

from harness import BUILD
from test_apply import write_vms
from test_restart import REFUSED, keel
from upgrade.servers import HOSTS
from upgrade.test_rolling import Operator


@pytest.mark.parametrize("site", ["0.7.0"], indirect=True)
def test_a_server_stays_a_worker_and_keeps_its_rules_until_the_level_has_risen(site, tmp_path):
    c, program = site.cluster, str(BUILD / "guests/starter")

    def apply(port, **keys):
        file = write_vms(tmp_path, name="server", program=program, listen=[str(port)], **keys)
        return keel(c, "apply", file, "--yes", "--watch", 0)

    def kind(vm):
        shown = c.vm(vm)["program"]
        return shown["kind"], shown["run"]

    c.keel("vm", "create", "other", program=program, listen=9000)
    assert [apply(9000).returncode for _ in range(2)] == [0, 0]
    assert kind("server") == kind("other") == ("worker", None)
    refused = apply(9001, env={"V": "2"})
    assert refused.returncode == REFUSED and "raise-level" in refused.stderr

    for host in HOSTS:
        Operator(site).install(host, BUILD)
    c.keel("host", "raise-level")
    assert apply(9001, env={"V": "2"}).returncode == 0
    assert (kind("server"), c.vm("server")["network"]["listen"]) == ((None, None), ["9001"])
