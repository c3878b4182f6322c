"""A service that 0.4.0 kept within its memory stays within it."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from test_open_services import reply_to
from upgrade import veteran
from upgrade.stored import after

CLIENTS = 32


def all_are_paid(cluster, vm, clients):
    def is_paid(client):
        number = next(cluster.numbers)
        form = f"number={number}&key=k{number}&value=v".encode()
        reply = reply_to(cluster, vm, f"branch{client}/{number}", form, "/swap?kib=4096", timeout=15)
        return reply is not None and reply.status == 200 and reply.body.endswith(b"\r\n\r\n200")

    cluster.bank("behave", reply_ms=[100, 110])
    with ThreadPoolExecutor(clients) as pool:
        return all(pool.map(is_paid, range(clients)))


def dear_requests(site, folder):
    veteran.create(site, folder, "shop")
    assert all_are_paid(site.cluster, "shop", 2)
    site.keel("vm", "stop", "shop")
    site.keel("vm", "export", "shop", folder / "export")
    site.keel("vm", "start", "shop")


@after(dear_requests, "0.4.0")
@pytest.mark.parametrize("exported", [False, True])
def test_a_service_with_dear_requests_outlives_an_upgrade(lifted, exported, tmp_path):
    site, vm = lifted, "copy" if exported else "shop"
    if exported:
        site.keel("host", "raise-level")
        site.keel("vm", "delete", "shop", "--accept-loss")
        site.keel("vm", "import", vm, tmp_path / "export")
        site.keel("vm", "start", vm)
    for _ in range(3):  # On a busy machine, one crowd may arrive too slowly to do harm.
        assert all_are_paid(site.cluster, vm, CLIENTS), site.cluster.vm(vm)["reason"]
