"""A service that 0.4.0 kept within its memory stays within it."""

from concurrent.futures import ThreadPoolExecutor

from harness import BUILD
from test_open_services import reply_to
from test_services import program  # noqa: F401
from upgrade.servers import HOSTS
from upgrade.test_rolling import PLACES, Operator, site  # noqa: F401

CLIENTS = 32


def test_a_service_with_dear_requests_outlives_an_upgrade(site, program):  # noqa: F811
    cluster = site.cluster
    site.keel("vm", "create", "shop", "--program", program, "--http", 8080, "--env", "LISTEN=:8080", *PLACES)
    cluster.bank("behave", reply_ms=[100, 110])

    def is_paid(client):
        number = next(cluster.numbers)
        form = f"number={number}&key=k{number}&value=v".encode()
        reply = reply_to(cluster, "shop", f"branch{client}/{number}", form, "/swap?kib=4096", timeout=15)
        return reply is not None and reply.status == 200

    with ThreadPoolExecutor(CLIENTS) as pool:
        assert all(map(is_paid, range(4))) and all(pool.map(is_paid, range(CLIENTS)))
        for host in HOSTS:
            cluster.wait_until_protected("shop")
            Operator(site).install(host, BUILD)
        assert all(pool.map(is_paid, range(CLIENTS))), cluster.vm("shop")["reason"]
