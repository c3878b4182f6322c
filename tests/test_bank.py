"""The keel-bank command."""

import json

import pytest

from harness import BUILD, CommandFailed, Teller, tally
from harness.cluster import flags, run

BANK = BUILD / "bin/keel-bank"


def link(cluster, folder):
    return flags({"bank": cluster.servers["bank"]["address"], "ca": folder / "ca.pem",
                  "cert": folder / "certificate.pem", "key": folder / "key.pem"})


def test_conform_passes_for_a_host_and_fails_where_requests_are_refused(cluster):
    host = link(cluster, cluster.directory / "servers/h1")
    assert {line.split()[0] for line in run(BANK, "conform", *host).splitlines()} == {"ok"}
    assert run(BANK, "load", *host, "--swaps", 200).startswith("200 swaps")
    with pytest.raises(CommandFailed, match="rules failed"):
        run(BANK, "conform", *link(cluster, cluster.directory))


def test_a_bank_that_is_killed_stalled_and_loses_replies_applies_everything_once(cluster):
    operator = link(cluster, cluster.directory)
    cluster.create_vm("teller")
    with Teller(cluster, "teller", per_s=1000, name="a") as a, \
            Teller(cluster, "teller", per_s=1000, name="b") as b:
        for _ in range(4):
            run(BANK, "behave", *operator, "--reply-ms", 2, 10, "--lose-reply", 0.2)
            run(BANK, "stall", *operator, "--seconds", 0.2)
            a.wait_for_progress(10)
            cluster.dev("restart", "bank")
    assert tally(cluster, a, b).exactly_once()

    served = cluster.audit()
    cluster.dev("kill", "bank")
    stored = run(BANK, "audit", "--data", cluster.directory / "servers/bank/data")
    assert [json.loads(line) for line in stored.splitlines()][:len(served)] == served
    cluster.dev("heal")
