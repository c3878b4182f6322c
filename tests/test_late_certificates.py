"""Receivers that ask for the host's certificate only once they have read the request, as IIS does."""

import json
import ssl
import subprocess
from contextlib import suppress

import pytest

import test_http_outlets as outlets
from https_receiver import Handler, make_certificate, reconfigure

c, program, receiver = outlets.c, outlets.program, outlets.receiver

RENEGOTIATING = """
const fs = require("fs"), [address, folder] = process.argv.slice(1);
const read = (name) => fs.readFileSync(`${folder}/${name}`);
const options = {cert: read("service.pem"), key: read("service.key"), ca: read("host.pem"),
                 maxVersion: "TLSv1.2"};
const server = require("https").createServer(options, (request, response) => request.resume().on("end", () =>
  request.socket.renegotiate({requestCert: true, rejectUnauthorized: true},
                             () => response.end(request.socket.getPeerCertificate().subject.CN))));
server.listen(0, address, () => console.log(server.address().port));
"""


def shows(folder, name):
    make_certificate(folder, name, "127.0.0.1")
    return f'certificate = "{folder}/{name}.pem"\nkey = "{folder}/{name}.key"\n'


def test_by_renegotiation_in_tls_1_2(c, program, receiver):
    settings = shows(receiver.folder, "host")
    with subprocess.Popen(["node", "-e", RENEGOTIATING, receiver.ip, receiver.folder],
                          stdout=subprocess.PIPE) as node:
        try:
            reconfigure(c, f'[outlets.renewing]\nkind = "http"\nca = "{receiver.folder}/service.pem"\n'
                           f'url = "https://{receiver.ip}:{json.loads(node.stdout.readline())}"\n{settings}')
            got = outlets.Relay(c, program, "--outlet", "renewing").call("/renewing/pay")
            assert (got.verdict, got.body) == ((200,), "host")
        finally:
            node.kill()


@pytest.mark.parametrize("name, verdict", [("host", (201,)), ("stranger", (504, "in-doubt"))])
def test_after_the_handshake_in_tls_1_3(c, program, receiver, monkeypatch, name, verdict):
    """A refusal that comes after the request shows nothing of whether that ran."""
    def ask_late(handler):
        handler.rfile.read(int(handler.headers["Content-Length"]))
        del handler.headers["Content-Length"]
        handler.connection.verify_client_post_handshake()
        handler.connection.do_handshake()
        handler.connection.settimeout(0.05)
        while not handler.connection.getpeercert():
            with suppress(TimeoutError):
                handler.connection.recv(1)
        Handler.serve(handler)

    monkeypatch.setattr(Handler, "do_POST", ask_late)
    settings = {each: shows(receiver.folder, each) for each in ("host", "stranger")}
    receiver.tls.load_verify_locations(receiver.folder / "host.pem")
    receiver.tls.verify_mode, receiver.tls.post_handshake_auth = ssl.CERT_REQUIRED, True
    reconfigure(c, receiver.table(name, settings[name]))
    relay = outlets.Relay(c, program, "--outlet", name, receiver=receiver)
    place = relay.place(outlet=name)
    assert relay.call(place).verdict == verdict
    assert [seen.subject for seen in place.arrivals] == (["host"] if name == "host" else [])
