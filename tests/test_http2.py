"""The gateway and the API as curl sees them over HTTP/2."""

import hashlib
import json
import os
import subprocess
from collections import Counter

from test_gateway import MIB, program, web  # noqa: F401


def curl(cluster, *arguments, version="--http2"):
    command = ["curl", "-q", "-sS", "--noproxy", "*", version, "--cacert", cluster.directory / "ca.pem"]
    return subprocess.run([*command, *arguments], check=True, stdout=subprocess.PIPE, timeout=120).stdout


def through_gateway(web, path, *arguments, **how):  # noqa: F811
    return curl(web.cluster, "-H", f"Host: {web.hostname}", *arguments,
                f"https://{web.cluster.gateway('h2')}{path}", **how)


def test_the_program_reads_http_1_1_and_a_repeat_may_use_either_version(web):  # noqa: F811
    request = ["/?tag=pay", "-H", "Idempotency-Key: k", "-H", "Cookie: a=1; b=2", "-H", "Keel-Number: 0",
               "-d", "abc", "-w", "\n%{http_version}"]
    first, version = through_gateway(web, *request).rsplit(b"\n", 1)
    lines = json.loads(first)["head"].split("\r\n")
    assert version == b"2" and lines[:2] == ["POST /?tag=pay HTTP/1.1", f"Host: {web.hostname}"]
    assert {"Cookie: a=1; b=2", "Idempotency-Key: k", "Content-Length: 3"} < set(lines)
    assert "Keel-Number: 0" not in lines
    assert through_gateway(web, *request, version="--http1.1") == first + b"\n1.1"
    assert web.runs() == {"pay": 1}


def test_the_client_reads_the_programs_own_response(web):  # noqa: F811
    raw = b"HTTP/1.1 402 Pay Up\r\nSet-Cookie: a=1\r\nKeep-Alive: 5\r\nSet-Cookie: b=2\r\n\r\nhi"
    assert through_gateway(web, f"/?raw={raw.hex()}", "-i") == (
        b"HTTP/2 402 \r\nset-cookie: a=1\r\nset-cookie: b=2\r\ncontent-length: 2\r\n\r\nhi")
    quoting = b"HTTP/1.1 200 OK\r\nX-Reference: ab\x1dcd\r\n\r\n"
    assert b"x-reference: ab cd\r\n" in through_gateway(web, f"/?raw={quoting.hex()}", "-i")
    sized = b"HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n"
    assert through_gateway(web, f"/?raw={sized.hex()}", "-I") == b"HTTP/2 200 \r\ncontent-length: 7\r\n\r\n"


def test_bodies_keep_their_limit_with_or_without_a_length(web, tmp_path):  # noqa: F811
    body = os.urandom(MIB)
    (tmp_path / "fits").write_bytes(body)
    (tmp_path / "large").write_bytes(body + b"!")
    for length in ([], ["-H", "Transfer-Encoding: chunked"]):
        fits, large = (json.loads(through_gateway(web, f"/?tag={name}", *length, "--data-binary",
                                                  f"@{tmp_path / name}")) for name in ("fits", "large"))
        assert fits["sha256"] == hashlib.sha256(body).hexdigest()
        assert (large["error"], large["may_have_run"]) == ("too-large", False)
    assert web.runs() == {"fits": 2}
    assert through_gateway(web, f"/?size={MIB}") == b"x" * MIB


def test_many_requests_share_one_connection(web):  # noqa: F811
    text = through_gateway(web, "/?tag=[1-300]", "--parallel", "--parallel-max", "100", "--no-progress-meter",
                           "-o", "/dev/null", "-w", "%{http_code} %{num_connects}\n")
    assert Counter(text.decode().splitlines()) == {"200 1": 1, "200 0": 299}
    assert web.runs() == {str(tag): 1 for tag in range(1, 301)}


def test_an_operator_reads_changes_and_exports(web, tmp_path):  # noqa: F811
    cluster = web.cluster
    host = cluster.wait_until_protected(web.name)["primary"]
    root = f"https://{cluster.servers[host]['address']}/v1"
    api = f"{root}/vms/{web.name}"
    as_operator = ["--fail-with-body", "--cert", cluster.directory / "certificate.pem",
                   "--key", cluster.directory / "key.pem"]
    assert json.loads(curl(cluster, *as_operator, api))["name"] == web.name
    assert curl(cluster, *as_operator, "-o", tmp_path / "export", "-w", "%{http_version}",
                f"{root}/hosts/{host}/replicas/{web.name}/export") == b"2"
    assert (tmp_path / "export").stat().st_size > MIB
    curl(cluster, *as_operator, "-X", "DELETE", f"{api}?accept_loss=true")
    assert web.name not in [vm["name"] for vm in cluster.get("/v1/vms")["vms"]]
