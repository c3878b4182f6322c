"""The keys and responses that a VM keeps in pages come with it through an export and a backup."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import test_http_outlets as outlets
from backup_store import Store, await_backups
from https_receiver import Receiver, response
from test_http_outlets import MIB, Relay

program = outlets.program


def test_a_copy_from_a_backup_has_old_keys_and_unread_responses(start_cluster, program, tmp_path):
    c = start_cluster(backups=True)
    with Receiver(c, tmp_path) as receiver:
        relay = Relay(c, program, receiver=receiver.add_outlets())
        first, others = relay.place(), relay.place()
        assert relay.call(first, key="first").status == 201
        moved = relay.moved(relay.place())
        assert relay.call(moved, key="moved", follows=True).status == 201
        with ThreadPoolExecutor(16) as pool:
            assert set(pool.map(lambda n: relay.call(others, key=f"k{n}").status, range(1100))) == {201}
        unread = {name: relay.place(response(201, name.encode() * MIB)) for name in "abcdef"}
        for name, place in unread.items():
            relay.call_and_leave(place, key=name)
        relay.await_answers()

        c.keel("vm", "stop", relay.name)
        exported = c.keel("vm", "export", relay.name, tmp_path / "direct")
        await_backups(c, relay.name)
        store = Store(c.directory / "backup.key", c.directory / "backups")
        stored = store.run("export", relay.name, tmp_path / "stored")
        # The clock of its keys makes a checkpoint each minute.
        assert stored["checkpoint"] > exported["checkpoint"] or stored["digests"] == exported["digests"]
        c.keel("vm", "delete", relay.name, accept_loss=True)
        relay.name = "copy"
        c.keel("vm", "import", "copy", tmp_path / "stored")
        c.keel("vm", "accept", "copy", calls=True)
        c.keel("vm", "start", "copy")

        for key, place in (("first", first), ("moved", moved)):
            assert relay.call(place, key=key).verdict == (409, "already-made")
            assert relay.call(place, key=key, body="other").verdict == (504, "key-reused")
        for name, place in unread.items():
            assert relay.call(place, key=name).sha256 == hashlib.sha256(name.encode() * MIB).hexdigest()
        assert {len(place.arrivals) for place in (first, *unread.values())} == {1}
