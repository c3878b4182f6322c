"""A request that is held up on its way must not arrive after its key has expired."""

import itertools
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

import test_http_outlets as outlets
from harness import wait_for
from https_receiver import make_certificate, reconfigure
from test_http2_outlets import Bank
from test_http_outlets import Relay

program = outlets.program
LIFETIME = 8
SIZE = 700000


class SlowPath:
    """A TCP proxy. Its first connection stalls after a request's first bytes, until `mended`."""

    def __init__(self, bank):
        self.listener = socket.socket()
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        self.listener.bind((bank[0], 0))
        self.listener.listen()
        self.bank, self.stalled, self.mended, self.ended = bank, *(threading.Event() for _ in range(3))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):  # The bank has gone.
            for number in itertools.count():
                host, bank = self.listener.accept()[0], socket.create_connection(self.bank)
                for ends in ((host, bank, number == 0), (bank, host, False)):
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, stalls):
        carried = 0
        with suppress(OSError):
            while piece := source.recv(4096):
                sink.sendall(piece)
                carried += len(piece)
                if stalls and carried > 20000:
                    self.stalled.set()
                    self.mended.wait()
        if stalls:
            self.ended.set()


@pytest.fixture(params=["false", "true"], ids=["http1", "http2"])
def stage(request, cluster, program, tmp_path):
    ip, log = cluster.ip("bank"), tmp_path / "bank.log"
    make_certificate(tmp_path, "service", ip)
    command = ["node", Path(__file__).with_name("http2_bank.js"), ip, tmp_path, "100"]
    with log.open("w") as out, subprocess.Popen(command, stdout=out) as process:
        try:
            bank = Bank(process, log, None)
            path = SlowPath((ip, bank.await_port()))
            reconfigure(cluster, f'[outlets.keyed]\nkind = "http"\nca = "{tmp_path}/service.pem"\n'
                                 f'url = "https://{ip}:{path.listener.getsockname()[1]}"\n'
                                 f'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = {LIFETIME}\n'
                                 f'headers = {{ Authorization = "any" }}\nhttp2 = {request.param}\n')
            yield SimpleNamespace(bank=bank, path=path, relay=Relay(cluster, program, "--outlet", "keyed"))
        finally:
            process.kill()


@pytest.mark.parametrize("is_frozen", [False, True], ids=["running", "frozen"])
def test_a_stalled_upload_never_ends_after_its_key(cluster, stage, is_frozen):
    primary = cluster.wait_until_protected(stage.relay.name)["primary"]
    place = stage.bank.place()
    call = ThreadPoolExecutor(1).submit(stage.relay.call, place, body="x", repeat=SIZE)
    assert stage.path.stalled.wait(60)
    if is_frozen:
        cluster.dev("pause", primary)
    time.sleep(LIFETIME)  # Only time can end a key.
    in_time = len(stage.bank.arrivals(place))
    if is_frozen:
        cluster.dev("resume", primary)
    stage.path.mended.set()
    wait_for(lambda: stage.path.ended.is_set() or len(stage.bank.arrivals(place)) > in_time,
             "the stalled attempt to end")
    wait([call])  # It may be paid by a resend, or end in doubt.
    assert len(stage.bank.arrivals(place)) == in_time


def test_a_request_that_has_arrived_may_be_answered_after_its_key(stage):
    place = stage.bank.place("hold")
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(stage.relay.call, place)
        wait_for(lambda: stage.bank.arrivals(place), "the call to arrive")
        time.sleep(LIFETIME)
        assert stage.relay.call(stage.bank.place("release")).verdict == (201,)
        assert (call.result().verdict, len(stage.bank.arrivals(place))) == ((201,), 1)
