"""A receiver whose TLS fails in the middle of a response."""

import os
import socket
import ssl
from contextlib import suppress

import test_http_outlets as outlets
from https_receiver import Cut, Handler

c, program, receiver, relay = outlets.c, outlets.program, outlets.receiver, outlets.relay


def send_fatal_alert(tls):
    """The receiver's own library reads a damaged record, and its alert about that goes to the caller."""
    near, far = socket.socketpair()
    with near, far, socket.socket(fileno=os.dup(tls.fileno())) as real:
        os.dup2(near.fileno(), tls.fileno())
        far.sendall(b"\x17\x03\x03\x00\x20" + bytes(32))
        with suppress(ssl.SSLError):
            tls.recv(1)
        real.sendall(far.recv(1024))


def test_a_fatal_alert_does_not_end_a_body_that_has_no_length(relay, monkeypatch):
    def finish(handler, finish=Handler.finish):
        if isinstance(handler.answer, Cut):
            send_fatal_alert(handler.connection)
        finish(handler)

    monkeypatch.setattr(Handler, "finish", finish)
    whole = b"HTTP/1.0 200 OK\r\n\r\namount=1000000"
    keyed = relay.place(Cut(whole[:-5]), whole, outlet="keyed")
    assert (relay.call(keyed).body, len(keyed.arrivals)) == ("amount=1000000", 2)
    assert relay.call(relay.place(Cut(whole[:-5]))).verdict == (504, "in-doubt")
