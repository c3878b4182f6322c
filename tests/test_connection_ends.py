"""However a program ends, its peers get all that it wrote, or the end is unclean. And copies are held."""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import BUILD, wait_for
from harness.connections import REDIS, create_redis, tunnel
from test_owed_swaps import owed
from test_restart import REFUSED, keel

TALKER = BUILD / "guests/talker"
BANK = "bank.example:443"
PAYER = ("pay", *BANK.split(":"))
ON_EXIT = ("--safe-to-end", "on-exit")
# More than the tunnel and Linux hold for a reader that has stopped, but the guest's buffer takes the rest.
BUFFERED = 600_000
ENDLESS = 40_000_000


@pytest.fixture
def c(start_cluster):
    return start_cluster(hosts=3, racks=3, lease_members=1)


@contextmanager
def bank_for(c, vm):
    with socket.socket() as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)  # Linux sizes its buffers by that.
        server.bind(("127.0.0.1", 0))
        server.listen()
        server.settimeout(30)
        with tunnel(c, vm, reverse=[f"{BANK}=127.0.0.1:{server.getsockname()[1]}"]):
            yield server


@contextmanager
def talking(c, *arguments, options=ON_EXIT):
    """The bank's end of the connection of a new VM, till."""
    c.keel("vm", "create", "till", "--program", TALKER, "--memory", 128, "--connect", BANK, "--up-after", 0,
           *options, "--", arguments[0], *BANK.split(":"), *arguments[1:])
    with bank_for(c, "till") as server, server.accept()[0] as connection:
        connection.settimeout(30)
        await_console(c, "connected")
        yield connection


def await_console(c, text):
    wait_for(lambda: text.encode() in c.call("GET", "/v1/vms/till/console").body, text)


def restart(c, *options, next=("serve", 80)):
    return keel(c, "vm", "restart", "till", "--program", TALKER, "--up-after", 0, *options, "--", *next)


def read_to_end(connection):
    pieces = []
    while piece := connection.recv(1 << 20):
        pieces.append(piece)
    return b"".join(pieces)


def written(size):
    return (bytes(range(251)) * (size // 251 + 1))[:size]


def losses(c):
    c.wait_for_vm("till", lambda vm: vm["owed_swaps"])
    return [swap["tcp"] for swap in owed(c, "till")["swaps"]]


def check_held(c, words):
    c.wait_for_vm("till", lambda vm: vm["held"])
    assert any(BANK in loss and words in loss for loss in losses(c)), losses(c)


@pytest.mark.parametrize("steps", [["write"], ["write", "close"]], ids="-".join)
def test_a_restart_loses_no_written_byte_to_a_slow_reader_though_the_primary_dies(c, steps):
    with talking(c, "end", BUFFERED, "term", *steps) as connection, ThreadPoolExecutor() as pool:
        primary = c.wait_until_protected("till")["primary"]
        restarting = pool.submit(restart, c, "--grace", 60)
        await_console(c, f"did {steps[-1]}")
        time.sleep(0.5)
        assert c.vm("till")["exit"] is None and not restarting.done()
        c.dev("kill", primary)
        c.dev("restart", primary)
        assert read_to_end(connection) == written(BUFFERED)
        assert restarting.result().returncode == 0, restarting.result().stderr
    assert owed(c, "till")["swaps"] == []
    await_console(c, "listening")


@pytest.mark.parametrize("steps", [["write"], ["write", "close"]], ids="-".join)
def test_an_exit_with_0_and_unread_bytes_holds_the_next_program(c, steps):
    with talking(c, "end", 10, "peek", "term", *steps) as connection:
        connection.sendall(b"unread")
        await_console(c, "did peek")
        assert restart(c).returncode == REFUSED
        check_held(c, "6 bytes that the program never read")
        with pytest.raises(ConnectionResetError):
            read_to_end(connection)


def test_a_peers_reset_during_the_drain_holds_the_next_program(c):
    with talking(c, "end", BUFFERED, "term", "write") as connection, ThreadPoolExecutor() as pool:
        restarting = pool.submit(restart, c)
        await_console(c, "did write")
        connection.close()  # With unread bytes, which resets.
        assert restarting.result().returncode == REFUSED
    check_held(c, "bytes that the program wrote")


@pytest.mark.timed
@pytest.mark.parametrize("size, steps", [(BUFFERED, ["term", "write"]), (ENDLESS, ["write"])],
                         ids=["drain", "write"])
def test_a_kill_at_the_end_of_the_grace_names_the_connection_and_resets_it(c, size, steps):
    with talking(c, "end", size, *steps) as connection:
        if "term" not in steps:  # It fills its 40 MB first, which can outlast the grace on a busy machine.
            assert connection.recv(1, socket.MSG_PEEK)
        restart(c, "--grace", 1, "--finish-within", 0)
        check_held(c, "bytes that the program wrote")
        with pytest.raises(ConnectionResetError):
            read_to_end(connection)


@pytest.mark.parametrize("steps, loss", [(["write"], None), (["peek", "write", "close"], "never read"),
                                         (["write", "crash"], "middle of a transfer"),
                                         (["write", "grow"], "was cut")],
                         ids=["exit", "close", "crash", "memory"])
def test_a_job_is_finished_only_if_it_exits_and_nothing_is_lost(c, steps, loss):
    with talking(c, "end", 10, *steps, options=()) as connection:
        if "peek" in steps:
            connection.sendall(b"unread")
        if loss:
            assert any(loss in each for each in losses(c)), losses(c)
        else:
            assert read_to_end(connection) == written(10)
            c.wait_for_vm("till", lambda vm: vm["exit"] and not vm["has_paid"])
            assert owed(c, "till")["swaps"] == []


def test_a_stopped_vm_sends_nothing_as_it_ends(c):
    with talking(c, "end", 10, "term", "write") as connection:
        c.keel("vm", "stop", "till")
        assert "must be started first" in restart(c).stderr
        c.keel("vm", "start", "till")
        assert restart(c).returncode == 0
        assert read_to_end(connection) == written(10)


class Bank:
    """Answers the payments of `talker pay`, and checks that they come once and in order."""

    def __init__(self, connection):
        self.paid = 0
        threading.Thread(target=self.serve, args=[connection], daemon=True).start()

    def serve(self, connection):
        try:
            for line in connection.makefile("rb"):
                assert int(line) == self.paid + 1
                self.paid += 1
                time.sleep(0.01)
                connection.sendall(b"!")
        except OSError:
            pass

    def await_payment(self):
        wanted = self.paid + 2
        wait_for(lambda: self.paid >= wanted, "a payment")


def test_no_acknowledgement_covers_data_that_the_operator_was_not_shown(c):
    def acknowledge(through):
        return c.keel("vm", "swaps", "till", acknowledge=through)

    with talking(c, "pay", options=("--safe-to-end", "between-requests")) as connection:
        Bank(connection).await_payment()
        shown = owed(c, "till")["through"]
        acknowledge(shown)
        assert "Any data over TCP counts as a payment" in restart(c).stderr
        assert keel(c, "vm", "delete", "till").returncode == REFUSED
        restart(c, "--kill", next=PAYER)
    c.wait_for_vm("till", lambda vm: vm["held"])
    assert acknowledge(shown)["held"]
    first = owed(c, "till")["through"]
    with bank_for(c, "till") as server:
        assert not acknowledge(first)["held"]
        with server.accept()[0] as connection:
            Bank(connection).await_payment()
            acknowledge(first)
            restart(c, "--kill", next=PAYER)
    c.wait_for_vm("till", lambda vm: vm["held"])
    assert acknowledge(first)["held"]


def test_a_copy_cannot_pay_beside_its_original(c, tmp_path):
    def review(*options):
        return json.loads(keel(c, "--json", "vm", "accept", "copy", "1-", *options).stdout)

    with talking(c, "pay") as connection:
        bank = Bank(connection)
        bank.await_payment()
        c.keel("vm", "export", "till", tmp_path / "export")
        keel(c, "vm", "start", "till")
        keel(c, "vm", "import", "copy", tmp_path / "export")
        c.wait_for_vm("copy", lambda vm: vm["protected"])
        with bank_for(c, "copy") as second:
            keel(c, "vm", "start", "copy")
            assert review("--beside-original")["held"] and review("--calls")["held"]
            assert "may use TCP" in review("--calls", "--replace")["message"]
            assert c.vm("copy")["state"] != "running"
            # Even with an operator's leave, it cannot go on with its original's connection.
            assert not review("--calls", "--beside-original")["held"]
            keel(c, "vm", "start", "copy")
            assert c.wait_for_vm("copy", lambda vm: vm["exit"])["exit"]["code"] == 1
            assert b"failed: ECONNRESET" in c.call("GET", "/v1/vms/copy/console").body
            second.setblocking(False)
            with pytest.raises(BlockingIOError):
                second.accept()
        bank.await_payment()


@pytest.mark.no_stand_ins
def test_a_forced_recovery_holds_the_vm_and_ends_its_connections(start_cluster):
    c = start_cluster(hosts=5)
    with talking(c, "pay", options=(*ON_EXIT, "--hosts", "h1,h2,h3")) as connection:
        bank = Bank(connection)
        bank.await_payment()
        c.wait_until_protected("till")
        c.dev("kill", "h1", "h2")
        wait_for(lambda: json.loads(keel(c, "--json", "vm", "recover", "till").stdout).get("plan"), "a plan")
        c.recover("till", no_wait=True)
        c.wait_for_vm("till", lambda vm: vm["protected"] and vm["held_for_calls"])
        paid = bank.paid
        c.keel("vm", "accept", "till", "--calls", "--beside-original")
        assert c.wait_for_vm("till", lambda vm: vm["exit"])["exit"]["code"] == 1
        assert any("was cut" in loss for loss in losses(c)) and bank.paid == paid


def test_a_restore_holds_the_vm_and_ends_its_connections(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    with talking(c, "pay") as connection:
        Bank(connection).await_payment()
        paid_by = c.vm("till")["committed"]
        c.wait_for_vm("till", lambda vm: vm["backup"] and (vm["backup"]["checkpoint"] or 0) >= paid_by)
        c.keel("vm", "delete", "till", accept_loss=True)
    restoring = keel(c, "backup", "restore", "till", "--store", c.directory / "backups",
                     "--key", c.directory / "backup.key")
    assert restoring.returncode == REFUSED, restoring.stderr
    c.wait_for_vm("till", lambda vm: vm["protected"] and "could repeat any call" in vm["reason"])
    with bank_for(c, "till") as server:
        assert keel(c, "vm", "start", "till").returncode == REFUSED
        assert c.vm("till")["state"] == "halted"
        assert c.keel("vm", "connections", "till")["connections"] == []
        assert not c.keel("vm", "accept", "till", "1-", "--calls")["held"]
        keel(c, "vm", "start", "till")
        assert c.wait_for_vm("till", lambda vm: vm["exit"])["exit"]["code"] == 1
        assert b"failed: ECONNRESET" in c.call("GET", "/v1/vms/till/console").body
        assert any(BANK in loss and "was cut" in loss for loss in losses(c)), losses(c)
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()


def test_redis_saves_100_mb_and_has_them_after_a_restart(c, tmp_path):
    def ask(command):
        with socket.create_connection(way.ports[6379], 60) as connection:
            connection.sendall(command.encode() + b"\r\nQUIT\r\n")
            return read_to_end(connection).decode()

    create_redis(c, "cache", tmp_path / "root", "--listen", 6379, "--disk", 512, *ON_EXIT,
                 settings=["--enable-debug-command", "yes", "--rdbcompression", "no"])
    with tunnel(c, "cache", 6379) as way:
        assert ask("DEBUG POPULATE 10000 key 10000").startswith("+OK")
        assert ask("BGSAVE").startswith("+Background")
        wait_for(lambda: "rdb_bgsave_in_progress:0" in ask("INFO persistence"), "the save", 90)
        assert "rdb_last_bgsave_status:ok" in ask("INFO persistence")
        assert ask("INCR paid").startswith(":1")
        c.keel("vm", "restart", "cache", program=REDIS, grace=60)
        wait_for(lambda: ask("DBSIZE").startswith(":10001"), "Redis to load its file", 60)
