"""A stock etcd as the external service, under faults, judged by its own revision history."""

import asyncio
import re
import threading
from contextlib import contextmanager, suppress
from dataclasses import replace

import pytest

from harness.etcd_chaos.history import Write
from harness.etcd_chaos.judge import Instruction, judge
from harness.etcd_chaos.pace import Stopwatch
from harness.etcd_chaos.run import run
from keel_client import Client


@pytest.mark.alone
def test_each_instruction_is_decided_once_through_every_fault(start_cluster):
    cluster = start_cluster(etcd_outlet=True)
    record = run(cluster, seconds=0, seed=1, per_s=600, say=print)
    assert judge(record.instructions, record.writes) == {}
    assert len(record.paces) == 4 and not [str(pace) for pace in record.paces if pace.slow()]
    assert cluster.events(kind="claimed", detail="failover")
    assert {one.reply.split()[0] for one in record.instructions} == {"settled", "refused"}

    # A client that had sent its last toggle twice, and kept one answer.
    toggle = next(one for one in reversed(record.instructions) if one.expected)
    assert "duplicated" in judge([one for one in record.instructions if one is not toggle], record.writes)


@contextmanager
def slow_relay(address, delay_s):
    """Gives another port of the same IP address, which holds back what its callers send."""
    host, port = address.split(":")

    async def pass_on(reader, writer, delay_s):
        with suppress(ConnectionError):
            while data := await reader.read(2**20):
                loop.call_later(delay_s, writer.write, data)
        writer.close()

    async def serve(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(pass_on(reader, far_writer, delay_s), pass_on(far_reader, writer, 0))

    async def relay():
        async with server:
            await ended.wait()

    with asyncio.Runner() as runner:
        loop, ended = runner.get_loop(), asyncio.Event()
        server = runner.run(asyncio.start_server(serve, host))
        thread = threading.Thread(target=runner.run, args=[relay()])
        thread.start()
        try:
            yield f"{host}:{server.sockets[0].getsockname()[1]}"
        finally:
            loop.call_soon_threadsafe(ended.set)
            thread.join()


def test_an_outlet_that_is_slowed_on_purpose_is_noticed(start_cluster):
    cluster = start_cluster(etcd_outlet=True, hosts=3, racks=3)
    with Client(cluster.profile) as client:
        stopwatch = Stopwatch(cluster, cluster.create_vm("cash")["id"], client.inbox("cash", "timer"))
        sound = stopwatch.measure()
        assert not [str(pace) for pace in sound if pace.slow()]
        with slow_relay(cluster.servers["lease1"]["address"], delay_s=10 * sound[0].parts_s) as relay:
            for host in cluster.hosts:
                file = cluster.directory / "servers" / host / "keeld.toml"
                file.write_text(re.sub(r"(\[outlet\].*?addresses = )\[.*?\]", rf'\1["{relay}"]',
                                       file.read_text(), flags=re.S))
            cluster.dev("restart", *cluster.hosts)
            cluster.wait_until_protected("cash")
            [slowed] = stopwatch.measure({1: 7})
    assert slowed.slow(), slowed


SENT = [Instruction("a", "k", None, "on", reply="settled 1"),
        Instruction("b", "k", "on", "off", reply="settled 1"),
        Instruction("a", "k", "on", "off", reply="refused 2: the key holds off")]
TOKEN, ON, A1, OFF, B1, A2 = WRITES = [
    Write(1, "streams/a/token", "2.1"), Write(2, "keys/k", "on"), Write(2, "streams/a/outcomes/1", "swapped"),
    Write(3, "keys/k", "off"), Write(3, "streams/b/outcomes/1", "swapped"),
    Write(4, "streams/a/outcomes/2", "found off")]


@pytest.mark.parametrize("sent, writes, verdict", [
    (SENT, WRITES, set()),
    (SENT, [*WRITES, A2._replace(revision=5)], {"duplicated", "out_of_order"}),
    (SENT, [*WRITES, Write(5, "streams/a/outcomes/3", "found off")], {"duplicated"}),
    (SENT, [*WRITES, ON._replace(revision=5)], {"wrong_writes"}),
    (SENT, [TOKEN, ON, A1, B1, A2], {"wrong_writes", "wrong_outcomes"}),
    (SENT, [*WRITES, Write(5, "streams/a/token", "1.9")], {"unfenced"}),
    (SENT, WRITES[:-1], {"lost"}),
    ([*SENT, replace(SENT[0])], WRITES, {"lost"}),
    ([*SENT, replace(SENT[0], reply="OutcomeUnknown()")], WRITES, {"lost"}),
    ([*SENT[:2], replace(SENT[2], reply="settled 2")], WRITES, {"wrong_outcomes"}),
])
def test_the_judge_notices_a_forged_record(sent, writes, verdict):
    assert set(judge(sent, writes)) == verdict
