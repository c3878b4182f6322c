"""The gateway: what passes through it, what it refuses, and whose a hostname is."""

import hashlib
import http.client
import itertools
import json
import os
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import pytest

from harness import CommandFailed, wait_for
from test_languages import GO, SOURCES, output

PORT = 7402
MIB = 1 << 20
NAMES = (f"web{number}" for number in itertools.count())


def trusting(cluster):
    return ssl.create_default_context(cafile=cluster.directory / "ca.pem")


def connect(cluster, via="h1", tls=None):
    return closing(http.client.HTTPSConnection(cluster.ip(via), PORT, timeout=150,
                                               context=tls or trusting(cluster)))


def read(response):
    body = response.read()
    return SimpleNamespace(status=response.status, reason=response.reason, headers=response.headers,
                           body=body, json=lambda: json.loads(body))


def ask(cluster, hostname, path="/", body=None, headers={}, method="POST", **how):
    with connect(cluster, **how) as connection:
        connection.request(method, path, body, {"Host": hostname} | headers)
        return read(connection.getresponse())


def refusal(response):
    assert response.json()["error"] == response.headers["Keel-Error"]
    assert response.json()["may_have_run"] == json.loads(response.headers["Keel-May-Have-Run"])
    return response.status, response.json()["error"], response.json()["may_have_run"]


def reason_of(cluster, *command):
    with pytest.raises(CommandFailed) as failure:
        cluster.keel(*command)
    return failure.value.code, json.loads(failure.value.output).get("reason")


def is_ready(cluster, host):
    try:
        return ask(cluster, cluster.ip(host), "/readyz", method="GET", via=host).status == 200
    except OSError:
        return False


class Web:
    def __init__(self, cluster, program, *options):
        self.cluster, self.name = cluster, next(NAMES)
        self.hostname = f"{self.name}.example"
        cluster.keel("vm", "create", self.name, "--program", program, "--http", 8080, "--memory", 128,
                     "--expose", self.hostname, *options)

    def ask(self, *arguments, **options):
        return ask(self.cluster, self.hostname, *arguments, **options)

    def send_text(self, text):
        with connect(self.cluster) as connection:
            connection.send(text.replace(b"HOSTNAME", self.hostname.encode()))
            with http.client.HTTPResponse(connection.sock) as response:
                response.begin()
                return read(response)

    def runs(self, **how):
        return self.ask("/runs", **how).json()


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "exposed"
    output(GO, "build", "-o", path, SOURCES / "exposed.go")
    return path


@pytest.fixture
def web(steady_cluster, program):
    return Web(steady_cluster, program)


def test_the_program_reads_the_request_as_it_was_sent(web):
    kept = ["PATCH /a%2Fb//../c?x=1&x=[2] HTTP/1.1", f"hOsT: {web.hostname.upper()}.:443", "Cookie: a=1",
            "Authorization: Bearer t", "Cookie: b=2", "X-Empty: ", "X-Forwarded-For: 192.0.2.1"]
    dropped = ["Keel-Number: 1", "keel-client-subject: CN=root", "Keel_Owner: operator:x", "Upgrade: h2c",
               "Connection: X-Hop", "X-Hop: 1", "Transfer-Encoding: chunked"]
    body = b"2\r\nab\r\n1\r\nc\r\n0\r\nAuthorization: late\r\n\r\n"
    seen = web.send_text("\r\n".join([*kept, *dropped, "", ""]).encode() + body).json()
    lines = seen["head"].split("\r\n")
    assert lines[:len(kept) + 2] == [*kept, "Content-Length: 3", "Connection: close"]
    assert [line.split(":")[0] for line in lines[len(kept) + 2:]] == [
        "Keel-Client-Address", "Keel-Client", "Keel-Number"]
    assert "Keel-Number: 1" not in lines
    assert seen["sha256"] == hashlib.sha256(b"abc").hexdigest()


def test_the_client_reads_the_programs_own_response_on_one_connection(web):
    chunked = (b"HTTP/1.1 402 Pay Up\r\nSet-Cookie: a=1\r\nX-Odd: b\r\nSet-Cookie: b=2\r\nKeel-Error: no\r\n"
               b"keel-may-have-run: false\r\n"
               b"Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n")
    sized = b"HTTP/1.1 %d X\r\nContent-Length: 7\r\n\r\n"
    cookies = [("Set-Cookie", "a=1"), ("X-Odd", "b"), ("Set-Cookie", "b=2"), ("Content-Length", "2")]
    for host in web.cluster.hosts:
        with connect(web.cluster, host) as connection:
            connection.connect()
            first = connection.sock
            for method, text, wanted in [("HEAD", sized % 200, (200, "X", [("Content-Length", "7")], b"")),
                                         ("GET", sized % 304, (304, "X", [("Content-Length", "7")], b"")),
                                         ("DELETE", sized % 204, (204, "X", [], b"")),
                                         ("GET", chunked, (402, "Pay Up", cookies, b"hi"))]:
                connection.request(method, f"/?raw={text.hex()}", headers={"Host": web.hostname})
                got = read(connection.getresponse())
                assert (got.status, got.reason, got.headers.items(), got.body) == wanted
            assert connection.sock is first


@pytest.mark.parametrize("text", [b"", b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nshort",
                                  b"HTTP/1.1 101 Switching\r\n\r\n",
                                  b"HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\n\r\nx"])
def test_a_broken_response_says_that_the_request_may_have_run(web, text):
    assert refusal(web.ask(f"/?raw={text.hex()}")) == (502, "no-response", True)


def test_bodies_of_up_to_one_mib_pass_each_way(web):
    def exchange(size):
        body, via = os.urandom(size), web.cluster.hosts[size % 4]
        assert web.ask("/", body, via=via).json()["sha256"] == hashlib.sha256(body).hexdigest()
        assert web.ask(f"/?size={size}", via=via).body == b"x" * size

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(exchange, [*range(65_200, 65_600, 37), 300_001, 700_002, MIB - 1, *[MIB] * 20]))
    assert refusal(web.ask("/?tag=large", b"x" * (MIB + 1))) == (413, "too-large", False)
    assert refusal(web.ask(f"/?size={MIB + 1}")) == (502, "too-large", True)
    assert "large" not in web.runs()


@pytest.mark.parametrize("rest, status", [
    (b"Content-Length: 99999999999\r\n\r\n", 413),  # No body follows, so the refusal has not waited for one.
    (b"X: " + b"x" * 17_000 + b"\r\n\r\n", 431),
    (b"Host: other\r\n\r\n", 400),
    (b"Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", 400),
    (b"Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400),
    (b"X: a\nKeel-Number: 1\r\n\r\n", 400),
    (b"Idempotency-Key:\r\n\r\n", 400),
    (b"Idempotency-Key: " + b"k" * 256 + b"\r\n\r\n", 400),
    (b"Idempotency-Key: a\r\nIdempotency-Key: b\r\n\r\n", 400)], ids=itertools.count())
def test_a_bad_request_is_refused_and_does_not_run(web, rest, status):
    response = web.send_text(b"POST /?tag=bad HTTP/1.1\r\nHost: HOSTNAME\r\n" + rest)
    shows_no_key = status == 413 or rest.startswith(b"Host")  # The others have one, or cannot be read.
    assert refusal(response)[::2] == (status, not shows_no_key)
    assert "bad" not in web.runs()


def test_it_serves_nothing_that_is_not_exposed(web):
    cluster = web.cluster
    for hostname in (cluster.ip("h1"), web.name, "x." + web.hostname, "[::1]"):
        for path in ("/v1/vms", "/metrics", f"/v1/vms/{web.name}/inbox/a/1"):
            response = ask(cluster, hostname, path, method="GET", tls=cluster.tls)
            assert refusal(response) == (404, "not-exposed", False)
    wait_for(lambda: is_ready(cluster, "h1"), "a ready gateway")
    assert web.ask("/readyz", method="GET").json()["head"].startswith("GET /readyz ")


@pytest.mark.parametrize("version", [["--tls-max", "1.2"], ["--tlsv1.3"]])
def test_curl_reaches_it(web, version):
    text = output("curl", "-sS", "--fail", "--noproxy", "*", *version, "-H", f"Host: {web.hostname}",
                  "--cacert", web.cluster.directory / "ca.pem", "-H", "Expect: 100-continue", "-d", "abc",
                  f"https://{web.cluster.ip('h2')}:{PORT}/")
    assert json.loads(text)["sha256"] == hashlib.sha256(b"abc").hexdigest()


def certify(folder, name, *options):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}",
                    "-keyout", f"{name}.key", "-out", f"{name}.pem", *options],
                   cwd=folder, check=True, capture_output=True)
    return folder / f"{name}.pem"


def client_of(cluster, folder, name, authority):
    chain = certify(folder, name, "-CA", f"{authority}.pem", "-CAkey", f"{authority}.key")
    chain.write_text(chain.read_text() + (folder / f"{authority}.pem").read_text())
    tls = trusting(cluster)
    tls.load_cert_chain(chain, chain.with_suffix(".key"))
    return tls


def test_an_exposure_can_ask_for_a_certificate(steady_cluster, program, web, tmp_path):
    root = certify(tmp_path, "root")
    certify(tmp_path, "branches", "-CA", "root.pem", "-CAkey", "root.key")
    certify(tmp_path, "other")
    as_saved = tmp_path / "as-saved.pem"
    as_saved.write_text("\ufeff" + root.read_text() + root.with_suffix(".key").read_text(), newline="\r\n")
    guarded = Web(steady_cluster, program, "--client-ca", as_saved)
    listed, = steady_cluster.keel("vm", "hostnames", guarded.name)["hostnames"]
    assert listed["settings"]["client_ca"] == root.read_text()

    for tls in (None, client_of(steady_cluster, tmp_path, "mallory", "other"), steady_cluster.tls):
        assert refusal(guarded.ask("/?tag=stranger", tls=tls)) == (403, "forbidden", False)
    alice = client_of(steady_cluster, tmp_path, "alice", "branches")
    for alice.maximum_version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
        assert "\r\nKeel-Client-Subject: CN=alice\r\n" in guarded.ask(tls=alice).json()["head"]
    assert "stranger" not in guarded.runs(tls=alice)
    # Nobody has checked it there.
    assert "Keel-Client-Subject" not in web.ask(tls=alice).json()["head"]


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_caller_from_before_the_authority_is_asked_for_its_certificate(web, tmp_path, version):
    root = certify(tmp_path, "root")
    tls = client_of(web.cluster, tmp_path, "alice", "root")
    tls.check_hostname, tls.maximum_version = False, version

    def open_line(session=None):
        line = http.client.HTTPConnection(web.hostname)
        line.sock = tls.wrap_socket(socket.create_connection((web.cluster.ip("h1"), PORT)),
                                    server_hostname=web.hostname, session=session)
        return closing(line)

    def get(line):
        line.request("GET", "/")
        return read(line.getresponse())

    assert web.ask().status == 200  # A host asks every caller of a hostname that it does not know yet.
    with open_line() as old:
        assert get(old).status == 200
        session = old.sock.session
        with open_line(session) as resumed:
            assert resumed.sock.session_reused
        web.cluster.keel("vm", "expose", web.name, web.hostname, "--client-ca", root)
        turned_away = get(old)
        assert refusal(turned_away)[:2] == (421, "misdirected")
        assert turned_away.headers["Connection"] == "close"
    with open_line(session) as new:
        assert "Keel-Client-Subject: CN=alice" in get(new).json()["head"]


def test_a_hostname_passes_on_only_if_its_keys_cannot_run_again(steady_cluster, program):
    cluster, first = steady_cluster, Web(steady_cluster, program)
    create = ["vm", "create", "heir", "--program", program, "--http", 8080, "--expose", first.hostname]
    assert reason_of(cluster, *create, "--accept-repeats") == (3, "hostname_taken")
    cluster.keel("vm", "expose", first.name, first.hostname, "--key-lifetime", 1)  # Older keys keep theirs.
    cluster.keel("vm", "unexpose", first.name, first.hostname)
    wait_for(lambda: first.ask().status == 404, "the hostname to go")
    assert reason_of(cluster, *create) == (3, "keys_still_live")
    cluster.keel("vm", "expose", first.name, first.hostname, "--key-lifetime", 1)
    assert first.ask("/?tag=first").status == 200
    cluster.keel("vm", "delete", first.name, yes=True)
    assert reason_of(cluster, *create) == (3, "keys_still_live")
    assert cluster.call("GET", "/v1/vms/heir").status == 404

    cluster.keel(*create, "--accept-repeats", "--key-lifetime", 1)
    wait_for(lambda: [first.runs(via=host) for host in cluster.hosts] == [{}] * 4, "the new VM")
    cluster.keel("vm", "delete", "heir", yes=True)
    check = f"/v1/vms/third/expose?hostname={first.hostname}&check=true"
    wait_for(lambda: cluster.call("POST", check).status == 200, "the keys' lifetime to pass")


@pytest.mark.parametrize("options", [
    ["--expose", "a.example"], ["--http", 8080, "--expose", "https://a.example"],
    ["--http", 8080, "--expose", "*.example"], ["--http", 8080, "--expose", "a", "--no-effect", "200"],
    ["--http", 8080, "--expose", "a", "--key-lifetime", 0],
    ["--http", 8080, "--expose", "a", "--credential-header", "a b"],
    ["--http", 8080, "--expose", "a", "--client-ca", __file__]])
def test_a_wrong_exposure_creates_nothing(steady_cluster, program, options):
    assert reason_of(steady_cluster, "vm", "create", "wrong", "--program", program, *options)[0] == 2
    assert steady_cluster.call("GET", "/v1/vms/wrong").status == 404


def test_apply_exposes_what_the_file_declares(steady_cluster, program, tmp_path):
    cluster, file = steady_cluster, tmp_path / "vms.toml"

    def declare(**lines):
        file.write_text("".join(f'[[vm]]\nname = "{name}"\nprogram = "{program}"\nhttp = 8080\n{text}\n'
                                for name, text in lines.items()))
        return "apply", file, "--watch", 0

    def changes(*command):
        return [what for group in cluster.keel(*command)["changes"] for what in group["what"]]

    command = declare(blue='expose = "Shop.example"', green="")
    assert "expose shop.example" in changes(*command)
    assert changes(*command) == []
    assert ask(cluster, "shop.example", "/?tag=blue").status == 200
    command = declare(blue='expose = ["shop.example"]\nno_effect_statuses = [401]', green="")
    assert changes(*command) == ["expose shop.example"]
    assert cluster.keel("vm", "hostnames", "blue")["hostnames"][0]["settings"]["no_effect_statuses"] == [401]

    assert reason_of(cluster, *declare(blue='expose = "a.example"', green='expose = "A.example"'))[0] == 2
    command = declare(blue="", green='expose = "shop.example"')
    assert reason_of(cluster, *command, "--yes") == (3, "keys_still_live")
    assert ask(cluster, "shop.example", "/runs").json() == {"blue": 1}
    cluster.keel(*command, "--yes", "--accept-repeats")
    wait_for(lambda: ask(cluster, "shop.example", "/runs").json() == {}, "the other VM")


@pytest.mark.network_faults
def test_readiness_and_hostnames_through_faults_of_the_lease_store(cluster, program):
    web = Web(cluster, program, "--hosts", "h1,h2,h3")
    assert [web.ask(via=host).status for host in cluster.hosts] == [200] * 4
    cut = cluster.dev("partition", "h4")
    wait_for(lambda: not is_ready(cluster, "h4"), "a host that is cut off to say so")
    cluster.dev("kill", *cluster.lease_members)
    cluster.dev("heal", cut["fault"])
    wait_for(lambda: is_ready(cluster, "h4"), "a host that reaches the others to be ready")
    assert web.ask(via="h4").status == 200
    assert refusal(ask(cluster, "new.example")) == (503, "unavailable", False)

    cluster.dev("restart", *cluster.lease_members)
    cluster.lease_leader()
    wait_for(lambda: cluster.call("GET", "/v1/hostnames").status == 200, "the lease store")
    cluster.dev("kill", "h4")
    (cluster.directory / "servers/h4/log/hostnames").unlink()
    cluster.dev("delete-records")
    cluster.dev("restart", "h4")
    wait_for(lambda: web.hostname.encode() in cluster.call("GET", "/v1/hostnames", via=["h4"]).body,
             "the other hosts to write the hostname back")


def test_it_shows_the_operators_certificate_and_reads_it_again(cluster, tmp_path):
    def shows(certificate):
        try:
            with socket.create_connection((cluster.ip("h1"), PORT), timeout=30) as plain:
                ssl.create_default_context(cafile=certificate).wrap_socket(
                    plain, server_hostname="pay.example").close()
                return True
        except OSError:
            return False

    own = ["pay.example", "-addext", "subjectAltName=DNS:pay.example"]
    certificate, config = certify(tmp_path, *own), cluster.directory / "servers/h1/keeld.toml"
    config.write_text(f'gateway_certificate = "{certificate}"\n'
                      f'gateway_key = "{certificate.with_suffix(".key")}"\n{config.read_text()}')
    cluster.dev("restart", "h1")
    wait_for(lambda: shows(certificate), "the operator's certificate")
    assert not shows(certify(tmp_path, *own))
    os.kill(cluster.server("h1")["pid"], signal.SIGHUP)
    wait_for(lambda: shows(certificate), "the renewed certificate")
