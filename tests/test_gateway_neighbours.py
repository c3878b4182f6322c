"""One client of a gateway takes nothing from the others, or from the host's VMs."""

import socket
import struct
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import wait_for
from test_data_dir import restart_with
from test_gateway import MIB, PORT, Web, is_ready, program, trusting, web  # noqa: F401

HEADERS, RESET, SETTINGS, PING = 1, 3, 4, 6
WINDOW_SIZE, MOST_STREAMS, LONGEST_HEAD = 4, 3, 6


class Line:
    """Just enough of HTTP/2 to send requests without bodies. The windows never grow."""

    def __init__(self, connection, window):
        self.connection, self.input, self.last = connection, connection.makefile("rb"), -1
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0, struct.pack(">HI", WINDOW_SIZE, window))
        self.settings = dict(struct.iter_unpack(">HI", self.read()[2]))

    def send(self, kind, flags, stream, payload):
        self.connection.sendall(len(payload).to_bytes(3) + struct.pack(">BBI", kind, flags, stream) + payload)

    def read(self):
        head = self.input.read(9)
        return head[3], int.from_bytes(head[5:]), self.input.read(int.from_bytes(head[:3]))

    def post(self, hostname, path, key):
        fields = {":method": "POST", ":scheme": "https", ":authority": hostname, ":path": path,
                  "idempotency-key": key}
        block = b"".join(bytes([0, len(name), *name.encode(), len(value), *value.encode()])
                         for name, value in fields.items())
        self.last += 2
        self.send(HEADERS, 5, self.last, block)

    def frames_so_far(self):
        self.send(PING, 0, 0, bytes(8))
        frames = []
        while (frame := self.read())[0] != PING:
            frames.append(frame)
        return frames


@contextmanager
def line_to(cluster, window=65535):
    tls = trusting(cluster)
    tls.set_alpn_protocols(["h2"])
    address = cluster.ip("h1")
    with tls.wrap_socket(socket.create_connection((address, PORT), 120), server_hostname=address) as opened:
        line = Line(opened, window)
        with line.input:
            yield line


def test_requests_are_read_on_a_thread_that_makes_no_commits(web):  # noqa: F811
    tasks = Path(f"/proc/{web.cluster.server('h1')['pid']}/task").iterdir()
    own = next(task for task in tasks if (task / "comm").read_text() == "keel-gateway\n")
    for _ in range(300):
        before = (own / "schedstat").read_text()
        assert web.ask("/readyz", headers={"Host": "check.invalid"}).status == 200
        wait_for(lambda: (own / "schedstat").read_text() != before, "that thread to have run")


def test_a_library_is_told_which_heads_would_cost_it_the_connection(steady_cluster):
    with line_to(steady_cluster) as line:
        assert 16 * 1024 < line.settings[LONGEST_HEAD] <= 64 * 1024


def test_a_client_that_stops_reading_loses_its_own_responses(web):  # noqa: F811
    with line_to(web.cluster, window=0) as frozen:
        count = min(600, frozen.settings[MOST_STREAMS])
        for number in range(count):
            frozen.post(web.hostname, f"/?size={MIB}", str(number % 3))
        answered = set()
        while len(answered) < count:
            kind, stream, _ = frozen.read()
            answered |= {stream} if kind in (HEADERS, RESET) else set()
        assert web.ask(body=b"rent").status == 200
        assert web.ask(f"/?size={MIB}", bytes(MIB)).body == b"x" * MIB
        assert is_ready(web.cluster, "h1")


def test_a_stalled_vm_takes_neither_all_streams_nor_any_credit_back(cluster, program):  # noqa: F811
    restart_with(cluster, "h1", "prlimit --nofile=4096")  # For 512 requests.
    wait_for(lambda: is_ready(cluster, "h1"), "the gateway")
    stalled, well = Web(cluster, program), Web(cluster, program)
    with ExitStack() as stack:
        bystander, *crowd = [stack.enter_context(line_to(cluster)) for _ in range(7)]
        for index, line in enumerate(crowd):
            for number in range(100):
                line.post(stalled.hostname, "/?hold", f"{index} {number}")
            assert not any(kind == SETTINGS and payload for kind, _, payload in line.frames_so_far())
        for number in range(20):
            bystander.post(well.hostname, f"/?tag={number}", str(number))
        wait_for(lambda: well.ask("/total", via="h2").json() == 20, "the other VM to run all of its requests")
