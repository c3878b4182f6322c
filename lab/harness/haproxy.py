"""Runs examples/clearing/haproxy.cfg in front of a local cluster's gateways."""

import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster
from harness.https_bank import EXAMPLE, make_certificate


@dataclass
class Balancer:
    url: str
    ca: Path


@contextmanager
def haproxy(cluster: Cluster, folder: Path) -> Iterator[Balancer]:
    """Clients reach it as localhost, so that is the hostname to expose."""
    folder.mkdir()
    certificate = folder / "certificate.pem"
    make_certificate("DNS:localhost", certificate, folder / "certificate.pem.key")
    hosts = {host.upper(): cluster.ip(host) for host in cluster.hosts}
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener, open(folder / "log", "w") as log:
        url = f"https://localhost:{listener.getsockname()[1]}"
        variables = {"LISTEN": f"fd@{listener.fileno()}", "CERTIFICATE": str(certificate),
                     "KEEL_CA": str(cluster.directory / "ca.pem"), "SERVICE": "localhost"}
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "/usr/sbin/haproxy", "-f", EXAMPLE / "haproxy.cfg"],
            env=os.environ | hosts | variables, pass_fds=[listener.fileno()], stderr=log,
            start_new_session=True)
    with process:
        try:
            yield Balancer(url, certificate)
        finally:
            process.kill()
