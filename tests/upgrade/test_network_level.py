"""A holder of 0.6.0 would pass no packets, so rules wait for the level."""

import socket

import pytest

from harness import BUILD, CommandFailed
from harness.connections import Counter, create_redis, tunnel
from upgrade.servers import HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_rolling import Operator


def test_connections_are_refused_until_the_level_has_risen(tmp_path):
    folder, released = tmp_path / "site", released_build("0.6.0")
    write_folders(released / "bin/keel", folder)
    try:
        with Site.open(folder, released) as site:
            site.start_all()
            cluster = site.cluster
            cluster.create_vm("teller")
            for host in HOSTS:
                Operator(site).install(host, BUILD)
            for command in (["vm", "set", "teller", "--listen", 80],
                            ["vm", "create", "new", "--program", BUILD / "guests/settle", "--listen", 80],
                            ["network", "set", "--prefix", "10.40.0.0/20"]):
                with pytest.raises(CommandFailed, match="raise-level"):
                    cluster.keel(*command)

            cluster.keel("host", "raise-level")
            create_redis(cluster, "cache", tmp_path / "root", "--listen", 6379)
            with tunnel(cluster, "cache", 6379) as way:
                counter = Counter(socket.create_connection(way.ports[6379]), "key")
                counter.await_progress()
                counter.stop()
    finally:
        erase_data(folder)
