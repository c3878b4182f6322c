"""A service that 0.4.0 kept within its memory stays within it."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUILD
from test_open_services import reply_to
from test_services import program  # noqa: F401
from upgrade.servers import HOSTS
from upgrade.test_rolling import PLACES, Operator, site  # noqa: F401

CLIENTS = 32


@pytest.mark.parametrize("exported", [False, True])
def test_a_service_with_dear_requests_outlives_an_upgrade(site, program, exported, tmp_path):  # noqa: F811
    cluster = site.cluster
    site.keel("vm", "create", "shop", "--program", program, "--http", 8080, "--env", "LISTEN=:8080", *PLACES)
    cluster.bank("behave", reply_ms=[100, 110])

    def is_paid(client, vm="shop"):
        number = next(cluster.numbers)
        form = f"number={number}&key=k{number}&value=v".encode()
        reply = reply_to(cluster, vm, f"branch{client}/{number}", form, "/swap?kib=4096", timeout=15)
        return reply is not None and reply.status == 200

    with ThreadPoolExecutor(CLIENTS) as pool:
        assert all(map(is_paid, range(4))) and all(pool.map(is_paid, range(CLIENTS)))
        if exported:
            site.keel("vm", "stop", "shop")
            site.keel("vm", "export", "shop", tmp_path / "export")
            site.keel("vm", "start", "shop")
        for host in HOSTS:
            cluster.wait_until_protected("shop")
            Operator(site).install(host, BUILD)
        vm = "copy" if exported else "shop"
        if exported:
            site.build = BUILD
            site.keel("host", "raise-level")
            site.keel("vm", "delete", "shop", "--accept-loss")
            site.keel("vm", "import", vm, tmp_path / "export")
            site.keel("vm", "start", vm)
        assert all(pool.map(is_paid, range(CLIENTS), [vm] * CLIENTS)), cluster.vm(vm)["reason"]
