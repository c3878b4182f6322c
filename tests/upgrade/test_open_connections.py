"""The TCP connections of guests that 0.7.0 started stay open through an upgrade, and count each byte once."""

import socket
from contextlib import ExitStack

import pytest

from harness import BUILD, network
from harness.connections import REDIS, Counter, RoutedNetwork, await_redis, redis_root, tunnel
from upgrade.servers import H1, H2, H3, H4, HOSTS, PLACES
from upgrade.test_rolling import Operator, level

ADDRESS, PORT = "10.40.0.9", 6379


class Clients(list):
    def wait_for_progress(self):
        for client in self:
            client.await_progress()


@pytest.mark.skipif(not network.permitted(), reason="needs a network of its own")
@pytest.mark.parametrize("site", ["0.7.0"], indirect=True)
def test_connections_outlast_a_rolling_upgrade(site, tmp_path):
    c, operator, clients = site.cluster, Operator(site), Clients()
    c.add_settings = site.configure
    with RoutedNetwork.around(c) as routed, ExitStack() as ways:
        site.keel("vm", "create", "cache", "--root", redis_root(tmp_path / "root"), "--program", REDIS,
                  "--memory", 256, "--up-after", 0, "--listen", f"{PORT}:from={routed.PEER}/32",
                  "--address", ADDRESS, *PLACES, "--", "--protected-mode", "no")
        await_redis(c, "cache")

        def connect(build):
            way = ways.enter_context(tunnel(c, "cache", PORT, build=build))
            clients.append(Counter(socket.create_connection(way.ports[PORT]), f"key{len(clients)}"))
            with routed.among_peers():
                clients.append(Counter(socket.create_connection((ADDRESS, PORT), 60), f"key{len(clients)}"))
            operator.settle()

        def install(host, build):
            routed.route_to(next(other for other in HOSTS if other != host))
            operator.install(host, build)
            routed.route_to(host)
            operator.settle()

        operator.clients = {"cache": clients}
        connect(site.build)
        install(H1, BUILD)
        for host in (H1, H2, H1):
            operator.move_all(host)
        routed.route_to(H4)
        operator.crash(H1)
        for host in (H2, H3, H4):
            install(host, BUILD)
        connect(BUILD)
        assert (level(c), c.keel("host", "raise-level")["level"]) == (9, 10)
        operator.move_all(H3)
        operator.crash(H3)
        connect(site.build)
        for client in clients:
            client.stop()
