"""A program with as many outlets as it may have."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_http_outlets as outlets
from backup_store import Store, await_backups
from declarations import BETWEEN_REQUESTS
from harness import CommandFailed, wait_for
from https_receiver import Gate, reconfigure, response
from oauth_bank import OauthBank
from test_apply import write_vms
from test_files import fail_over
from test_http_outlets import Relay
from test_named_outlets import applied

c, program = outlets.c, outlets.program
NAMES = [f"bank-{number:027}" for number in range(1, 257)]  # As long as names can be.
LAST = NAMES[-1]


def options(names):
    return [word for name in names for word in ("--outlet", name)]


@pytest.fixture
def bank(c, tmp_path):
    """All the outlets lead to it."""
    with OauthBank(c, tmp_path) as started:
        reconfigure(c, "".join(map(started.oauth_outlet, NAMES)))
        yield started


def add_outlets_for_swaps(cluster):
    """They lead to the cluster's own bank, where each has its own stream."""
    address = cluster.servers["bank"]["address"]
    cluster.dev("kill", *cluster.hosts)
    for file in cluster.directory.glob("servers/*/keeld.toml"):
        with open(file, "a") as config:
            config.writelines(f'[outlets.{name}]\naddresses = ["{address}"]\n' for name in NAMES)
    cluster.dev("restart", *cluster.hosts)
    wait_for(lambda: cluster.get("/v1/status")["hosts"]["up"] == len(cluster.hosts), "the hosts")


def test_each_payment_at_the_last_outlet_is_made_once_through_a_failover(c, bank, program):
    relay = Relay(c, program, *options(NAMES), receiver=bank)
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda name: relay.call(f"/{name}/pay", body=name).verdict, NAMES)) == {(201,)}
        bank.delay, numbers, done = 0.02, itertools.count(), threading.Event()

        def keep_paying():
            while not done.is_set():
                assert relay.call(f"/{LAST}/pay", body=f"p{next(numbers)}").verdict == (201,)

        def await_payments():
            before = len(bank.paid)
            wait_for(lambda: len(bank.paid) > before + 50, "more payments")

        payers = [pool.submit(keep_paying) for _ in range(16)]
        try:
            await_payments()
            fail_over(c, relay.name)
            await_payments()
        finally:
            done.set()
        for payer in payers:
            payer.result()
    assert bank.paid == dict.fromkeys([*NAMES, *(f"p{number}" for number in range(next(numbers)))], 1)
    assert relay.calls() == []


def test_silent_outlets_borrow_what_is_common_and_hold_up_no_other(c, bank, program):
    relay = Relay(c, program, *options(NAMES), receiver=bank)
    c.keel("vm", "set", relay.name, "--concurrency", 256)
    gate = Gate()
    silent = relay.place(*[gate] * 130, outlet=NAMES[200])
    with ThreadPoolExecutor(130) as pool:
        try:
            stuck = pool.map(lambda number: relay.call(silent, body=f"s{number}").verdict, range(130))
            c.wait_for_vm(relay.name, lambda vm: vm["open_calls"] == 128)
            for name in (NAMES[0], LAST):
                assert relay.call(f"/{name}/pay", body=name).verdict == (201,)
            assert c.vm(relay.name)["open_calls"] == 128
        finally:
            gate.open()
        assert set(stuck) == {(201,)}
    assert sorted(seen.body for seen in silent.arrivals) == sorted(b"s%d" % number for number in range(130))


def test_requests_that_wait_for_a_dead_outlet_give_up_their_places(c, bank, program):
    relay = Relay(c, program, *options(NAMES), receiver=bank)
    dead = relay.place(*[response(503)] * 100_000, outlet=NAMES[200])
    with ThreadPoolExecutor(70) as pool:
        try:
            stuck = pool.map(lambda number: relay.call(dead, body=f"d{number}").verdict, range(70))
            c.wait_for_vm(relay.name, lambda vm: vm["open_calls"] == 70)  # It has 64 places.
            assert relay.call(f"/{LAST}/pay").verdict == (201,)
        finally:
            bank.scripts.clear()
        assert relay.call(dead, body="back").verdict == (201,)
        assert set(stuck) == {(201,)}


def test_swaps_at_every_outlet_outlast_a_restart_a_failover_and_a_restore(start_cluster, program):
    cluster = start_cluster(backups=True)
    add_outlets_for_swaps(cluster)
    relay = Relay(cluster, program, *options(NAMES[-8:]), *BETWEEN_REQUESTS)

    def swap(name, number):
        return relay.call(f"/{name}", body=f"number={number}&key={name}/{number}&value=v").status

    assert swap(LAST, 1) == 200
    relay.restart(*options(NAMES))
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda name: swap(name, 2), NAMES)) == {200}
    fail_over(cluster, relay.name)
    assert (swap(LAST, 2), swap(LAST, 3)) == (200, 200)
    await_backups(cluster, relay.name)
    cluster.keel("vm", "delete", relay.name)
    store = Store(cluster.directory / "backup.key", cluster.directory / "backups")
    store.run("restore", relay.name, into=cluster, start=True)
    assert (swap(LAST, 3), swap(LAST, 4)) == (200, 200)
    assert sorted(applied(cluster.audit())) == sorted(
        [*(f"{name}/2" for name in NAMES), *(f"{LAST}/{number}" for number in (1, 3, 4))])


def test_apply_takes_them_all_and_nothing_takes_one_more(c, bank, program, tmp_path):
    def apply(names):
        file = write_vms(tmp_path, name="hub", program=str(program), memory=128, http=8080, outlets=names)
        c.keel("apply", file, yes=True)

    for names in (NAMES[:2], NAMES):
        apply(names)
        assert c.vm("hub")["program"]["outlets"] == names
    too_many = [*NAMES, "default"]
    with pytest.raises(CommandFailed, match="at most 256 outlets"):
        apply(too_many)
    with pytest.raises(CommandFailed, match="at most 256 outlets"):
        Relay(c, program, *options(too_many))
    refusal = c.call("POST", "/v1/vms/hub/restart?outlets=" + ",".join(too_many))
    assert refusal.status == 413 and b"at most 256 outlets" in refusal.body
    assert c.vm("hub")["program"]["outlets"] == NAMES
