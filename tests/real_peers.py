"""Debian's servers and clients as the peers of guests, and the faults that their connections must outlive."""

import os
import resource
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import redis

from harness import wait_for
from harness.https_bank import as_ordinary_user


def freeze_and_cut(cluster, vm, await_progress):
    """The primary is frozen for 10 s, and the next is cut off. Each then comes back as a stale one."""
    for fault, seconds in (("pause", 10), ("partition", 0)):
        before = cluster.wait_until_protected(vm)
        made = cluster.dev(fault, before["primary"])
        ends = time.monotonic() + seconds
        cluster.wait_for_vm(vm, lambda now: now["generation"] > before["generation"],
                            via=[host for host in cluster.hosts if host != before["primary"]])
        await_progress()
        time.sleep(max(0, ends - time.monotonic()))
        cluster.dev("heal", made["fault"])
        await_progress()


@contextmanager
def daemon(log, *command, **options):
    """It has process ids of its own, so all that it starts ends with it."""
    wrapper = ["setpriv", "--pdeathsig", "KILL", "unshare", "--pid", "--kill-child"]
    with open(log, "a") as output, subprocess.Popen([*wrapper, *map(str, command)], stdin=subprocess.DEVNULL,
                                                    stdout=output, stderr=output, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def await_port(process, port, log):
    def listens():
        assert process.poll() is None, log.read_text()
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0
    wait_for(listens, f"port {port}", 120)


@contextmanager
def rabbitmq(folder):
    """On port 5672. Gives its log."""
    folder.mkdir()
    log = folder / "log"
    settings = {"NODENAME": "rabbit@localhost", "NODE_IP_ADDRESS": "127.0.0.1", "LOGS": "-",
                "MNESIA_BASE": folder / "data", "LOG_BASE": folder, "CONFIG_FILE": folder / "rabbitmq",
                "ENABLED_PLUGINS_FILE": folder / "plugins", "SERVER_ADDITIONAL_ERL_ARGS": "+S 2 +sbwt none"}
    environment = {f"RABBITMQ_{name}": value for name, value in settings.items()}
    with daemon(log, "/usr/lib/rabbitmq/bin/rabbitmq-server", cwd=folder,
                env=environment | {"HOME": folder, "PATH": os.environ["PATH"], "LANG": "C.UTF-8"}) as server:
        await_port(server, 5672, log)
        yield log


@contextmanager
def sftp_server(folder, port):
    """Lets `nobody` in with folder/client, and stores files in folder/files. Gives its log."""
    (folder / "files").mkdir(parents=True)
    log = folder / "log"
    for key in ("host", "client"):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", folder / key], check=True)
    (folder / "sshd_config").write_text(
        f"ListenAddress 127.0.0.1:{port}\nHostKey {folder}/host\nAuthorizedKeysFile {folder}/client.pub\n"
        f"StrictModes no\nPidFile none\nSubsystem sftp internal-sftp -d {folder}/files\n")
    with daemon(log, *as_ordinary_user(folder), "/usr/sbin/sshd", "-Def", folder / "sshd_config") as sshd:
        await_port(sshd, port, log)
        yield log


class RedisCrowd:
    """Clients that each append 1, 2, 3, ... to a list of their own, with a request in flight on all."""

    def __init__(self, address, count):
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)  # Debian's usual limit is 1,024.
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.clients = [redis.Connection(*address, socket_timeout=60) for _ in range(count)]
        self.rounds = 0
        self.stopping = False
        with ThreadPoolExecutor(32) as pool:
            connecting = [pool.submit(client.connect) for client in self.clients]
        for each in connecting:
            each.result()

    def __enter__(self):
        self.pool = ThreadPoolExecutor(1)
        self.appending = self.pool.submit(self.append)
        return self

    def __exit__(self, *_):
        self.stopping = True
        self.pool.shutdown()
        for client in self.clients:
            client.disconnect()

    def append(self):
        while not self.stopping:
            for key, client in enumerate(self.clients):
                client.send_command("RPUSH", key, self.rounds + 1)
            assert {client.read_response() for client in self.clients} == {self.rounds + 1}
            self.rounds += 1

    def await_progress(self):
        wanted = self.rounds + 2
        wait_for(lambda: self.rounds >= wanted or self.appending.done(), "every client's answers", 90)
        assert not self.appending.done(), self.appending.exception()

    def check_the_servers_record(self):
        self.stopping = True
        self.appending.result()
        for key, client in enumerate(self.clients):
            client.send_command("LRANGE", key, 0, -1)
        expected = [b"%d" % number for number in range(1, self.rounds + 1)]
        for client in self.clients:
            assert client.read_response() == expected
        self.clients[0].send_command("INFO", "stats")
        assert b"total_connections_received:%d\r\n" % len(self.clients) in self.clients[0].read_response()
