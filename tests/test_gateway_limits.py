"""What the gateway does at each of its limits."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import wait_for
from test_data_dir import restart_with
from test_gateway import MIB, Web, connect, is_ready, program  # noqa: F401


def test_slow_uploads_take_half_of_the_room_and_shut_out_no_small_request(cluster, program):  # noqa: F811
    web = Web(cluster, program)
    with ExitStack() as uploads:
        def begin_upload():
            connection = uploads.enter_context(connect(cluster))
            connection.send(f"POST / HTTP/1.1\r\nHost: {web.hostname}\r\nContent-Length: {MIB}\r\n"
                            "Expect: 100-continue\r\n\r\n".encode())
            return int(connection.sock.recv(100).split()[1])

        assert [begin_upload() for _ in range(257)] == [100] * 256 + [503]
        assert web.ask(body=b"small").status == 200
    wait_for(lambda: web.ask(body=bytes(MIB)).status == 200, "room for another")


def test_idle_connections_make_way_for_new_ones(cluster, program):  # noqa: F811
    restart_with(cluster, "h1", "prlimit --nofile=1024")
    wait_for(lambda: is_ready(cluster, "h1"), "the gateway")
    web = Web(cluster, program)

    def answers(connection):
        try:
            connection.request("GET", "/", headers={"Host": web.hostname})
            return bool(connection.getresponse().read())
        except OSError:
            return False

    with ExitStack() as stack:
        connections = [stack.enter_context(connect(cluster)) for _ in range(200)]
        assert all(map(answers, connections))
        kept = [*map(answers, connections)]
        assert sum(kept) == 1024 // 8 and kept[-1]


def test_a_request_is_held_for_longer_than_the_inbox_waits(steady_cluster, program):  # noqa: F811
    def expired_tries():
        lines = steady_cluster.call("GET", "/metrics", via=["h1"]).body.decode().splitlines()
        return [line for line in lines if line.startswith('keel_inbox_errors_total{code="unknown"}')]

    web, before = Web(steady_cluster, program), expired_tries()
    with ThreadPoolExecutor() as pool:
        held = pool.submit(web.ask, "/?tag=long&hold")
        wait_for(lambda: expired_tries() != before, "the first try to expire", 90)
        web.ask("/release?tag=long")
        assert held.result().json()["run"] == 1
    assert web.runs() == {"long": 1}
