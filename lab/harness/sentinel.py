"""Redis as a guest, beside Redis with a replica, `appendfsync always` and Sentinel.

    PYTHONPATH=lab:python /usr/bin/python3 -m harness.sentinel [--rounds N] [--only rate|kill|freeze]

It times their rates, and then the outage and the lost writes at a fault of the primary. Both keep their data
under TMPDIR, and all runs on the loopback of a private network.
"""

import argparse
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from itertools import count
from pathlib import Path

from harness import network
from harness.cluster import Cluster, wait_for
from harness.connections import REDIS, Address, create_redis, tunnel
from harness.rates import Ways, take_turns, time_redis
from harness.stalls import SETTLING_S

LOOPBACK = "127.0.0.1"
ALONE, PRIMARY, REPLICA = 6379, 6380, 6381
SENTINELS = (26379, 26380, 26381)
WRITERS = 16
FREEZE_S = 3
RESPITE_S = 1  # Of writing before a fault, and after it.
SENTINELS_CLIENTS_WAIT_S = 0.5  # Then they ask again who the primary is.


def ask(address: Address, *command: object) -> str:
    return subprocess.run(["redis-cli", "-h", address[0], "-p", str(address[1]), *map(str, command)],
                          capture_output=True, text=True).stdout


@contextmanager
def redis(program: Path, port: int, settings: str, *options: str) -> Iterator["subprocess.Popen[bytes]"]:
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / "redis.conf"
        file.write_text(f"bind {LOOPBACK}\nport {port}\ndir {folder}\n{settings}")
        command = ["setpriv", "--pdeathsig", "KILL", str(program), str(file), *options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                wait_for(lambda: "PONG" in ask((LOOPBACK, port), "ping"), "Redis")
                yield process
            finally:
                process.kill()


@contextmanager
def sentinel_group(program: Path, down_after_ms: int) -> Iterator["subprocess.Popen[bytes]"]:
    """Gives the primary's process, once all three sentinels know the replica and each other."""
    durable = "appendonly yes\nappendfsync always\nrepl-diskless-sync-delay 0\n"
    watching = (f"sentinel monitor group {LOOPBACK} {PRIMARY} 2\n"
                f"sentinel down-after-milliseconds group {down_after_ms}\n"
                "sentinel failover-timeout group 2000\n")
    with ExitStack() as stack:
        primary = stack.enter_context(redis(program, PRIMARY, durable))
        stack.enter_context(redis(program, REPLICA, f"{durable}replicaof {LOOPBACK} {PRIMARY}\n"))
        wait_for(lambda: "state=online" in ask((LOOPBACK, PRIMARY), "info", "replication"), "the replica")
        for port in SENTINELS:
            stack.enter_context(redis(program, port, watching, "--sentinel"))
        wait_for(lambda: all("slaves=1,sentinels=3" in ask((LOOPBACK, port), "info") for port in SENTINELS),
                 "the sentinels")
        yield primary


def sentinels_primary() -> Address:
    with socket.create_connection((LOOPBACK, SENTINELS[0])) as connection:
        connection.sendall(b"SENTINEL get-master-addr-by-name group\r\n")
        return LOOPBACK, int(connection.recv(999).split()[-1])


class Writer:
    """Adds numbers to a list of its own. After an error it dials again, and repeats nothing."""

    def __init__(self, key: str, find: Callable[[], Address], patience_s: float) -> None:
        self.key = key
        self.acknowledged: list[int] = []
        self.in_doubt = 0
        self.longest_gap_s = 0.0
        self.answered_at = time.monotonic()
        self.stopping = False
        self.thread = threading.Thread(target=self.run, args=[find, patience_s], daemon=True)
        self.thread.start()

    def run(self, find: Callable[[], Address], patience_s: float) -> None:
        numbers = count()
        while not self.stopping:
            with suppress(OSError), socket.create_connection(find(), patience_s) as connection:
                while not self.stopping and self.write(connection, next(numbers)):
                    pass
            time.sleep(0.01)

    def write(self, connection: socket.socket, number: int) -> bool:
        self.in_doubt += 1
        connection.sendall(f"RPUSH {self.key} {number}\r\n".encode())
        reply = connection.recv(999)
        self.in_doubt -= bool(reply)
        if not reply.startswith(b":"):
            return False
        self.acknowledged.append(number)
        now = time.monotonic()
        self.longest_gap_s = max(self.longest_gap_s, now - self.answered_at)
        self.answered_at = now
        return True


def write_through(fault: Callable[[], None], find: Callable[[], Address], patience_s: float) -> str:
    ask(find(), "flushall")
    writers = [Writer(f"list{number}", find, patience_s) for number in range(WRITERS)]
    time.sleep(RESPITE_S)
    fault()
    ended_at = time.monotonic()
    wait_for(lambda: all(writer.answered_at > ended_at + RESPITE_S for writer in writers), "answers", 60)
    lost = repeated = 0
    for writer in writers:
        writer.stopping = True
    for writer in writers:
        writer.thread.join()
        stored = [int(number) for number in ask(find(), "lrange", writer.key, 0, -1).split()]
        lost += len(set(writer.acknowledged) - set(stored))
        repeated += len(stored) - len(set(stored))
    return (f"outage {max(writer.longest_gap_s for writer in writers):.2f} s, "
            f"{sum(len(writer.acknowledged) for writer in writers)} writes acknowledged, "
            f"{lost} of them lost, {repeated} repeated, "
            f"{sum(writer.in_doubt for writer in writers)} in doubt")


def fail_sentinels(kind: str, program: Path, down_after_ms: int) -> str:
    with sentinel_group(program, down_after_ms) as primary:
        def fault() -> None:
            primary.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            if kind == "freeze":
                time.sleep(FREEZE_S)
                primary.send_signal(signal.SIGCONT)

        return write_through(fault, sentinels_primary, SENTINELS_CLIENTS_WAIT_S)


def fail_keel(kind: str, cluster: Cluster, address: Address) -> str:
    primary = cluster.wait_until_protected("cache")["primary"]
    time.sleep(SETTLING_S)

    def fault() -> None:
        cluster.dev("kill" if kind == "kill" else "pause", primary)
        if kind == "freeze":
            time.sleep(FREEZE_S)
            cluster.dev("resume", primary)

    result = write_through(fault, lambda: address, 60)
    if kind == "kill":
        cluster.dev("restart", primary)
    return result


def measure_rates(program: Path, guest: Address, rounds: int) -> None:
    with redis(program, ALONE, ""), sentinel_group(program, 30_000):
        ways: Ways = {"alone": ((LOOPBACK, ALONE), nullcontext),
                      "Sentinel": (sentinels_primary(), nullcontext), "Keel": (guest, nullcontext)}
        for options in ("-c 1 -n 1000", "-c 256 -n 100000", "-c 256 -n 100000 -r 100000"):
            take_turns(options, ways, rounds, lambda to: time_redis(to, *options.split()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only", choices=["rate", "kill", "freeze"])
    parser.add_argument("--down-after-ms", type=int, default=200,
                        help="Sentinel's patience. Its own default is 30,000. This one is near Keel's lease")
    options = parser.parse_args()
    assert network.leave_the_machines_network(), "this machine forbids user namespaces"
    with (tempfile.TemporaryDirectory() as folder,
          Cluster.start(Path(folder) / "cluster", hosts=3, racks=3) as cluster):
        create_redis(cluster, "cache", Path(folder) / "root", "--listen", 6379)
        program = Path(folder) / "root" / REDIS[1:]
        with tunnel(cluster, "cache", 6379) as way:
            for kind in [options.only] if options.only else ["rate", "kill", "freeze"]:
                if kind == "rate":
                    measure_rates(program, way.ports[6379], options.rounds)
                    continue
                for _ in range(options.rounds):
                    print(f"{kind}, Sentinel: {fail_sentinels(kind, program, options.down_after_ms)}")
                    print(f"{kind}, Keel: {fail_keel(kind, cluster, way.ports[6379])}", flush=True)


if __name__ == "__main__":
    main()
