"""A stock etcd as the external service, under faults, judged by its own revision history."""

from dataclasses import replace

import pytest

from harness.etcd_chaos.history import Write
from harness.etcd_chaos.judge import Instruction, judge
from harness.etcd_chaos.run import run


def test_each_instruction_is_decided_once_through_every_fault(start_cluster):
    cluster = start_cluster(etcd_outlet=True)
    record = run(cluster, seconds=0, seed=1, per_s=600, say=print)
    assert judge(record.instructions, record.writes) == {}
    assert cluster.events(kind="claimed", detail="failover")
    assert {one.reply.split()[0] for one in record.instructions} == {"settled", "refused"}

    # A client that had sent its last toggle twice, and kept one answer.
    toggle = next(one for one in reversed(record.instructions) if one.expected)
    assert "duplicated" in judge([one for one in record.instructions if one is not toggle], record.writes)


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
