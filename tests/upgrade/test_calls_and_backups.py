"""A cluster of 0.5.0 keeps its calls, owed list, keys and backups through a rolling upgrade under load."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timezone

import pytest

from backup_store import Store, await_backups
from harness import BUILD, Teller, tally, wait_for
from https_receiver import BREAK, Receiver, response
from test_gateway import ask, program  # noqa: F401
from test_http_outlets import Relay, program as relay  # noqa: F401
from test_owed_swaps import owed
from upgrade.servers import H1, H2, H3, H4, HOSTS
from upgrade.test_rolling import PLACES, Operator, level, site  # noqa: F401

KEYED = 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400'


@contextmanager
def paying(caller):
    """Each call has a key of its own, and the bank must have exactly those that were answered."""
    place, stop = caller.place(outlet="keyed"), threading.Event()

    def pay():
        keys = (f"load-{n}" for n in itertools.takewhile(lambda _: not stop.wait(0.05), itertools.count()))
        return {key: caller.call(place, key=key).verdict for key in keys}

    with ThreadPoolExecutor() as pool:
        answers = pool.submit(pay)
        try:
            yield
        finally:
            stop.set()
    assert len(answers.result()) > 10
    assert answers.result() == {seen.headers["Idempotency-Key"]: (201,) for seen in place.arrivals}


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_calls_keys_and_backups_outlast_a_rolling_upgrade(site, program, relay, tmp_path):  # noqa: F811
    c, operator, store = site.cluster, Operator(site), Store(tmp_path / "key", tmp_path / "store")
    store.folder.mkdir()
    with Receiver(c, tmp_path) as bank:
        tables = bank.table("plain") + bank.table("keyed", KEYED) + store.make_key()
        for host in HOSTS:
            site.stop(host)
            settings = site.folder(host) / "keeld.toml"
            settings.write_text(f'gateway_address = "{c.gateway(host)}"\n{settings.read_text()}{tables}')
            operator.start(host)
        site.keel("vm", "create", "teller", "--program", site.build / "guests/settle", *PLACES)
        site.keel("vm", "create", "shop", "--program", program, "--http", 8080, *PLACES)
        site.keel("vm", "expose", "shop", "shop.example")
        busy, debtor = (Relay(c, relay, "--outlet", "plain", "--outlet", "keyed", "--restart", "always",
                              "--reconciles", *PLACES, receiver=bank) for _ in range(2))

        def buy():
            return ask(c, "shop.example", "/?tag=one", b"pay", {"Idempotency-Key": "k"}, via=H1).json()["run"]

        settled, mended = busy.place(), threading.Event()
        broken = debtor.place(*[lambda _: response() if mended.is_set() else BREAK] * 9999, outlet="keyed")
        debtor.call_and_leave(broken, key="open")
        debtor.put(b'{"exit": 3}')
        c.wait_for_vm(debtor.name, lambda vm: vm["owed_swaps"] == 1 and vm["program"]["restarts"] == 1)
        [debt] = owed(c, debtor.name)["swaps"]

        def nothing_is_forgotten():
            assert buy() == 1
            assert busy.call(settled, key="settled").verdict in [(201,), (409, "already-made")]
            assert len(settled.arrivals) == 1
            assert [each["id"] for each in owed(c, debtor.name)["swaps"]] == [debt["id"]]

        def move_all(host):
            for vm in ("teller", "shop", busy.name, debtor.name):
                c.wait_until_protected(vm, timeout=120)
                c.keel("vm", "move", vm, to=host, timeout=120)
            nothing_is_forgotten()

        nothing_is_forgotten()
        assert c.send("teller", "settle early paid") == "settled 1"
        await_backups(c, "teller", "shop", debtor.name)
        before = datetime.now(timezone.utc).isoformat()

        with Teller(c, "teller") as teller, paying(busy):
            operator.clients = {"teller": teller}
            operator.install(H1, BUILD)
            move_all(H1)
            move_all(H2)
            for host in (H2, H3, H4):
                operator.install(host, BUILD)
            assert level(c) == 7
            nothing_is_forgotten()
            assert c.keel("host", "raise-level")["level"] == 9
            move_all(H3)
            operator.crash(H3)
            nothing_is_forgotten()
        counted = tally(c, teller)
        assert (counted.applied, counted.lost, counted.wrong_replies) == (counted.sent, 0, 0)

        mended.set()
        wait_for(lambda: owed(c, debtor.name)["swaps"][0]["outcome"] == "made", "the open call's outcome", 90)
        assert {seen.headers["Idempotency-Key"] for seen in broken.arrivals} == {"open"}

    await_backups(c, "teller", "shop", busy.name, debtor.name)
    store.run("verify", "name=*", all=True)
    for vm in ("teller", debtor.name):
        store.run("restore", vm, into=c, at=before, drill=True)
    assert c.vm("teller-drill")["swaps_issued"] == 1
    assert [each["id"] for each in owed(c, f"{debtor.name}-drill")["swaps"]] == [debt["id"]]
    store.run("restore", "teller", "--suffix=-now", into=c, exits=3)
    assert c.vm("teller-now")["swaps_issued"] == counted.sent + 1
