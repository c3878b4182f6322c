"""The HTTP between Keel and a program: replies against what curl shows, and calls of the outlet."""

import base64
import json
import random
import re
import shutil
import subprocess
import sys
from urllib.parse import quote_from_bytes, urlencode

import pytest

from test_files import PYTHON, python_root
from test_languages import SOURCES
from test_services import Service

PROGRAM = SOURCES / "exchanges.py"
FRAMING = (b"connection", b"keep-alive", b"trailer", b"transfer-encoding", b"content-length")


@pytest.fixture
def service(steady_cluster, tmp_path_factory):
    root = python_root(tmp_path_factory.mktemp("exchanges") / "root")
    shutil.copy(PROGRAM, root)
    return Service(steady_cluster, PYTHON, "--root", root, "--memory", 128, "--up-after", 60, "--",
                   "/exchanges.py", 8080)


@pytest.fixture
def on_linux(steady_cluster):
    """It starts after the cluster, which moves the test into a network of its own."""
    with subprocess.Popen([sys.executable, PROGRAM, "0"], stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as server:
        yield f"http://127.0.0.1:{int(server.stdout.readline())}"
        server.kill()


def raw(text, **query):
    return "/raw?" + urlencode({"text": text.hex(), **query})


def random_response(draw):
    """Returns its heads, and the rest."""
    line_ends = draw.choice([[b"\r\n"], [b"\r\n"], [b"\n"], [b"\r\n", b"\n"]])

    def lines(*texts):
        return b"".join(text + draw.choice(line_ends) for text in texts)

    def fields(most):
        return draw.sample([b"A: b", b"a:c", b"Empty:", b"Spaces:  a  b \t", b"Odd name: \xe9\x01",
                            b"Late : x", b"Folded: a" + line_ends[0] + b" \tb", b"Set-Cookie: a=1",
                            b"Set-Cookie: b=2", b"Content-Encoding: gzip"], draw.randrange(most))

    body = draw.choice([b"", b"a", b"0\r\n\r\n", b"HTTP/1.1 500 No\r\n\r\n", draw.randbytes(40)])
    head = fields(4) + draw.choice([[], [], [b"Connection: close"], [b"Connection: keep-alive"]])
    framing = draw.choice(["close", "length", "length", "chunks", "chunks", "both"])
    if framing in ("length", "both"):
        form = draw.choice([b"Content-Length: %d", b"content-length:%d ", b"Content-Length: 00%d",
                            b"Content-Length: +%d"])
        head += [form % max(len(body) + draw.choice([0, 0, 0, 0, -1, 1]), 0)] * draw.randint(1, 2)
    if framing in ("chunks", "both"):
        head += [draw.choice([b"Transfer-Encoding: chunked", b"transfer-encoding:Chunked"])]
        split = draw.randint(0, len(body))
        sizes = [b"%x", b"%X", b"0%x", b"%x;a=b", b"%x "]
        body = b"".join(lines(draw.choice(sizes) % len(chunk), chunk)
                        for chunk in (body[:split], body[split:]) if chunk)
        body += lines(b"0", *draw.choice([[], [], [b"Sum: 1"], [b"Sum: 1", b"More:2"]]), b"")
    draw.shuffle(head)
    early = b"".join(lines(b"HTTP/1.1 " + status, *fields(2), b"")
                     for status in draw.choice([[], [], [], [b"100 Continue"], [b"103", b"102 Processing"]]))
    first = b"%b %d%b" % (draw.choice([b"HTTP/1.1", b"HTTP/1.0"]),
                          draw.choice([200, 200, 200, 201, 204, 205, 301, 304, 404, 500, 799]),
                          draw.choice([b"", b" ", b" OK", b" Quite \xe9 fine"]))
    return early + lines(first, *head, b""), body


def meaning(head, body, method):
    """Of the last response among these lines. A length counts only where it is not the body's."""
    head = re.split(rb"(?m)^HTTP/1\.[01] ", re.sub(rb"\r?\n[ \t]+", b" ", head))[-1]
    first, *lines = filter(None, re.split(rb"\r?\n", head))
    status, reason = int(first[:3]), first[3:].strip()
    fields = [tuple(part.strip() for part in line.split(b":", 1)) for line in lines]
    left_out = FRAMING[:-1] if method == "HEAD" or status in (204, 304) else FRAMING
    return status, reason, [field for field in fields if field[0].lower() not in left_out], body


def by_curl(url, method, folder):
    """None if curl fails."""
    (folder / "body").write_bytes(b"")
    done = subprocess.run(["curl", "-q", "-s", "--noproxy", "*", "-D", "-", "-o", folder / "body",
                           "--head" if method == "HEAD" else "-XPOST", url], stdout=subprocess.PIPE)
    if done.returncode:
        return None
    seen = meaning(done.stdout, b"" if method == "HEAD" else (folder / "body").read_bytes(), method)
    return seen if seen[0] >= 200 else None


def by_keel(service, path, method):
    head, body = service.put(path=path, method=method).body.split(b"\r\n\r\n", 1)
    if b"\r\nKeel-Error: no-response" in head:
        return None
    assert not re.search(rb"(?<!\r)\n|\n[ \t]", head)
    assert not body or head.endswith(b"\r\nContent-Length: %d" % len(body))
    return meaning(head, body, method)


@pytest.mark.parametrize("seed", range(2))
def test_a_reply_is_what_curl_shows_wherever_the_program_closes(service, on_linux, tmp_path, seed):
    draw = random.Random(seed)
    for turn in range(120):
        head, rest = random_response(draw)
        text, method = head + rest, draw.choice(["POST", "POST", "POST", "HEAD"])
        for size in range(len(text) + 1) if turn < 2 else (len(text), draw.randrange(len(text))):
            path = raw(text[:size], piece=draw.choice([1, 7, 99999]))
            # Where curl would drop half a line of the head, Keel says that the response is not whole.
            half_a_line = size < len(head) and not re.search(rb"\n\r?\Z", text[:size])
            expected = None if half_a_line else by_curl(on_linux + path, method, tmp_path)
            assert by_keel(service, path, method) == expected, (method, text[:size])


def test_a_handler_runs_to_its_end_after_its_response(service):
    service.ask(path="/finished")
    for _ in range(10):
        assert service.ask(path="/empty").status == 200
    assert service.json(path="/finished") == ["empty"] * 10

    closes, stays = (b"HTTP/1.%d 200 OK\r\nContent-Length: 2\r\n\r\nok" % minor for minor in (0, 1))
    for text in (closes, stays):
        for then in ("write", "read", "poll"):
            assert service.ask(path=raw(text, then=then)).body == b"ok"
    assert service.put(path=raw(closes, then="write"), method="HEAD").body.endswith(b"Length: 2\r\n\r\n")
    for text, error in ((b"HTTP/1.0 200 OK\r\n\r\n", "too-large"), (b"nonsense\r\n", "no-response")):
        assert service.ask(path=raw(text, then="write")).headers["Keel-Error"] == error
    assert service.json(path="/finished") == ["write", "read", "poll"] * 2 + ["write"] * 3

    service.ask(path=raw(closes, then="look"))
    assert service.json(path="/finished") == ["look open"]


def test_a_response_that_ends_at_the_close_needs_no_read_of_the_request(service):
    text, unread = b"HTTP/1.0 200 OK\r\n\r\nok", bytes(60000)
    for then in ("", "close"):
        assert service.ask(unread, path=raw(text, then=then)).body == b"ok"
    assert service.ask(unread, path=raw(text, then="abort")).headers["Keel-Error"] == "no-response"


def test_a_program_cannot_imitate_an_error_of_keels(service):
    for field in (b"keel-error : full", b"A: b\rKeel-Error: full", b"A: b\r\n Keel-Error: full"):
        reply = service.ask(path=raw(b"HTTP/1.1 503 Busy\r\n%b\r\n\r\n" % field))
        assert (reply.status, reply.headers["Keel-Error"]) == (503, None)


def call_outlet(service, *texts, piece=99999):
    texts = json.dumps([text.decode("latin-1") for text in texts]).encode()
    return service.ask(texts, path=f"/outlet?piece={piece}").body


def statuses(answer):
    return [int(status) for status in re.findall(rb"(?m)^HTTP/1.1 (\d+)", answer)]


def test_the_outlet_makes_a_swap_of_a_whole_request_and_of_no_other(service, steady_cluster):
    draw, made = random.Random(0), {}
    for number in range(60):
        key, value = b"k%d" % number + draw.randbytes(3), draw.randbytes(draw.randrange(9)) + b" +&=%;"
        fields = [b"number=%d" % number] + [
            name + quote_from_bytes(text, draw.choice(["", "=;/?:@!$'()*,"])).encode().replace(
                b"%20", draw.choice([b"+", b"%20"])) for name, text in ((b"key=", key), (b"value=", value))]
        form, end = b"&".join(draw.sample(fields, 3)), draw.choice([b"\r\n", b"\n"])
        framing, body = draw.choice([
            (b"content-length:%d" % len(form), form),
            (b"Transfer-Encoding: chunked",
             end.join([b"5", form[:5], b"%X;a" % (len(form) - 5), form[5:], b"0", b"", b""]))])
        head = end.join([draw.choice([b"", end]) + b"POST %b/swaps HTTP/1.%d" % (
            draw.choice([b"", b"http://127.0.0.1:4"]), draw.randrange(2)), framing, b""])
        text, piece = head + end + body, draw.choice([1, 7, 99999])
        for size in range(3, len(text)) if number < 2 else [draw.randrange(3, len(text))]:
            assert statuses(call_outlet(service, text[:size], piece=piece)) == [400], text[:size]
        if number % 2:
            assert statuses(call_outlet(service, text, piece=piece)) == [200], text
        else:
            asking = head + b"Expect: 100-continue" + end * 2
            assert statuses(call_outlet(service, asking, body, piece=piece)) == [100, 200], text
        made[key] = value

    form = b"number=99&key=k&value=12"
    for framing in (b"Content-Length: 24\r\nContent-Length: 23", b"Content-Length: 23x",
                    b"Content-Length: -1", b"Transfer-Encoding: gzip", b"No colon"):
        answer = call_outlet(service, b"POST /swaps HTTP/1.1\r\n%b\r\n\r\n%b" % (framing, form))
        assert statuses(answer) == [400]
    answer = call_outlet(service, b"HEAD /swaps HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"
                                  b"GET /elsewhere HTTP/1.0\r\n\r\n")
    assert re.fullmatch(rb"(?s)HTTP/1.1 400 .*keep-alive.*\r\n\r\nHTTP/1.1 404 .*close.*", answer)
    assert made == {base64.b64decode(entry["key"]): base64.b64decode(entry["value"])
                    for entry in steady_cluster.audit() if entry["kind"] == "applied"}
