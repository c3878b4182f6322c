"""Backups, as docs/operations/backups.md describes them. src/backup has the tests of the senders'
schedules."""

import json
import shutil
import subprocess
from datetime import datetime, timezone

import pytest

from backup_store import Store, await_backups, needs_s3
from declarations import BETWEEN_REQUESTS
from harness import BUILD, CommandFailed, wait_for
from harness.s3 import S3Server
from https_receiver import Receiver
from test_http_outlets import Relay
from test_vm_outlets import Pair, callee_program, program  # noqa: F401

FAILED, USAGE, REFUSED = 1, 2, 3


@pytest.fixture
def c(start_cluster):
    return start_cluster(backups=True)


@pytest.fixture
def store(c):
    return Store(c.directory / "backup.key", c.directory / "backups")


def create(cluster, name, *labels):
    cluster.keel("vm", "create", name, *(f"--label={label}" for label in labels),
                 program=BUILD / "guests/bookkeeper", memory=8, disk=1, safe_to_end="between-requests")
    return cluster.wait_until_protected(name)


def pay_and_back_up(cluster, vm, number):
    """Gives a time by which the store had that payment."""
    assert cluster.send(vm, f"pay {vm}/{number}") == f"paid {number}"
    await_backups(cluster, vm)
    return datetime.now(timezone.utc).isoformat()


def objects(store, vm):
    """Oldest first."""
    return sorted(store.folder.glob(f"{vm['name']}.{vm['id']}/9*"), reverse=True)


def reason_of(cluster, *command):
    with pytest.raises(CommandFailed) as failure:
        cluster.keel(*command)
    return json.loads(failure.value.output)["reason"]


def test_a_backup_equals_an_export_and_an_idle_vm_sends_nothing(c, store, tmp_path):
    idle = create(c, "idle")
    create(c, "busy")
    assert c.send("idle", "pay a-secret-account") == "paid 1"
    await_backups(c, "idle")
    pay_and_back_up(c, "busy", 1)
    pay_and_back_up(c, "busy", 2)
    before = await_backups(c, "idle")["idle"], objects(store, idle)
    pay_and_back_up(c, "busy", 3)
    pay_and_back_up(c, "busy", 4)
    after = await_backups(c, "idle")["idle"], objects(store, idle)
    # A host that stalls may lose the VM or its sending, and the next sender then writes one object.
    if len({(vm["generation"], vm["backup"]["sender"]) for vm, _ in (before, after)}) == 1:
        assert after[1] == before[1]
    assert not any(b"secret-account" in file.read_bytes() for file in after[1])

    c.keel("vm", "stop", "idle")
    exported = c.keel("vm", "export", "idle", tmp_path / "direct")
    await_backups(c, "idle")
    assert store.run("export", "idle", tmp_path / "stored")["digests"] == exported["digests"]
    assert b"secret-account" in (tmp_path / "stored/memory.img").read_bytes()
    assert c.keel("vm", "import", "idle-2", tmp_path / "stored")["state"] == "stopped"
    assert sum(c.metric(host, "keel_backup_bytes_total") for host in c.hosts) > 0


def test_a_drill_has_the_chosen_instant_and_touches_nothing_of_a_deleted_original(c, store, tmp_path):
    original = create(c, "past", "app=past")
    first = pay_and_back_up(c, "past", 1)
    pay_and_back_up(c, "past", 2)
    c.keel("vm", "delete", "past")
    wait_for(lambda: store.of_one("list", "past")["deleted"], "the deletion to be marked")
    assert "no backup" in store.run("restore", "app=past", into=c, exits=REFUSED)["message"]
    assert store.of_one("restore", "past", into=c, at="1d", exits=FAILED)["reason"] == "no_such_instant"

    for _ in range(2):
        assert store.of_one("restore", "app=past", into=c, at=first, drill=True, start=True)["held"] is False
    store.run("restore", "app=past", into=c, deleted=True, drill=True, start=True, suffix=".late")
    for drill, books in (("past-drill", "sound 1"), ("past.late", "sound 2")):
        c.wait_until_protected(drill)
        assert c.send(drill, "audit") == books

    def has_booked_a_payment():
        with pytest.raises(TimeoutError):
            c.call("PUT", "/v1/vms/past-drill/inbox/payer/1", b"pay by-the-drill", patience=0.5, timeout=0)
        return c.send("past-drill", "audit") == "sound 2"

    wait_for(has_booked_a_payment, "the drill to try to pay")
    c.keel("vm", "move", "past-drill")
    assert has_booked_a_payment()
    drill = c.wait_until_protected("past-drill")
    assert (drill["drill"], drill["backup"], drill["labels"]) == (True, None, {"drill-of": "past"})
    assert reason_of(c, "vm", "accept", "past-drill", "--replace") == "drill"
    assert reason_of(c, "backup", "base", "past-drill") == "drill"
    c.keel("vm", "export", "past-drill", tmp_path / "export")
    assert c.keel("vm", "import", "past-again", tmp_path / "export")["drill"]

    # An import of a deleted VM's export would have fenced its stream, and marked it.
    at_the_bank = [entry for entry in c.audit() if entry["stream"].startswith((original["id"], drill["id"]))]
    assert {entry["stream"] for entry in at_the_bank} == {original["id"]}
    assert not list(store.folder.glob("past-*"))
    assert store.of_one("restore", "past", into=c)["held"] is False


def test_a_restore_beside_its_original_is_held_and_takes_labels_and_hostnames(c, store):
    create(c, "shop", "app=shop", "tier=gold")
    c.keel("vm", "grow", "shop", key_room=8)
    settings = b'{"key_lifetime_s": 77}'
    assert c.call("POST", "/v1/vms/shop/expose?hostname=shop.example", settings).status == 200
    wait_for(lambda: any(vm.get("hostnames") for vm in store.run("list")["vms"]), "its hostname in the store")
    good = pay_and_back_up(c, "shop", 1)
    pay_and_back_up(c, "shop", 2)
    assert "already a VM" in store.of_one("restore", "shop", into=c, exits=FAILED)["message"]

    def restore(exits, **options):
        return store.of_one("restore", "app=shop", "--suffix=-2", into=c, at=good, exits=exits, **options)

    assert restore(FAILED, replace=True)["reason"] == "hostname_taken"
    assert c.send("shop", "pay shop/3") == "paid 3"  # So nothing was fenced.
    c.keel("vm", "unexpose", "shop", "shop.example")
    assert restore(REFUSED, accept_repeats=True, start=True)["review"]["risks"][0]["swaps"] == "2-"
    with pytest.raises(CommandFailed):
        c.keel("vm", "accept", "shop-2", listed=True)
    assert restore(REFUSED, replace=True)["review"]["risks"][0]["swaps"] == "2-3"
    c.keel("vm", "accept", "shop-2", listed=True)
    assert c.wait_until_protected("shop-2")["labels"] == {"app": "shop", "tier": "gold"}
    assert c.send("shop-2", "audit") == "sound 1"
    [exposure] = c.keel("vm", "hostnames")["hostnames"]
    assert (exposure["vm"], exposure["settings"]["key_lifetime_s"]) == ("shop-2", 77)
    await_backups(c, "shop-2")
    assert restore(0, replace=True)["held"] is False


def test_a_restore_from_before_the_first_outlet_for_calls_is_held(c, store, program, tmp_path):  # noqa: F811
    with Receiver(c, tmp_path) as bank:
        teller = Relay(c, program, "--outlet", "default", *BETWEEN_REQUESTS, receiver=bank.add_outlets())
        assert teller.call("/default", body="number=1&key=early&value=paid").status == 200
        await_backups(c, teller.name)
        then = datetime.now(timezone.utc).isoformat()
        teller.restart("--outlet", "plain")
        assert teller.call(teller.place()).status == 201
        c.keel("vm", "delete", teller.name)
        copy = store.of_one("restore", teller.name, "--suffix=-2", into=c, at=then, replace=True, start=True,
                            exits=REFUSED)
        assert copy["held"] and copy["review"]["calls"]


def test_a_caller_and_its_callee_are_both_held(c, store, program, callee_program):  # noqa: F811
    pair = Pair(c, program, callee_program)
    names = pair.caller.name, pair.callee.name
    assert pair.call("/?tag=before").verdict == (200,)
    await_backups(c, *names)
    for name in names:
        c.keel("vm", "delete", name, accept_loss=True)
        assert store.of_one("restore", name, into=c, start=True, exits=REFUSED)["review"]["calls"]
    for name in names:
        with pytest.raises(CommandFailed):
            c.keel("vm", "accept", name, listed=True)
        c.keel("vm", "accept", name, listed=True, calls=True)
        c.wait_until_protected(name)
    assert pair.call("/?tag=after").verdict == (200,)
    assert pair.runs() == {"before": 1, "after": 1}


def test_damage_and_a_wrong_key_are_named_and_a_new_base_gets_past_damage(c, store, tmp_path):
    vm = create(c, "frail")
    for payment in range(1, 4):
        pay_and_back_up(c, "frail", payment)
    store.run("verify", "frail", all=True)
    Store(tmp_path / "other.key", store.folder).make_key()
    for command in ("verify", "restore"):
        refusal = store.run(command, "frail", into=c, key=tmp_path / "other.key", exits=REFUSED)
        assert refusal["reason"] == "wrong_key"

    def failure(reason):
        for command in (["restore", "--drill"], ["verify"]):
            line = store.of_one(*command, "frail", into=c, exits=FAILED)
            assert line["reason"] == reason and victim.name[-32:] in line["message"]
        assert c.call("GET", "/v1/vms/frail-drill").status == 404
        return line["message"]

    parent = objects(store, vm)[-1].name.split("-")[-2]
    [victim] = [file for file in objects(store, vm) if file.name.endswith(parent)]
    victim.write_bytes(victim.read_bytes()[:-1])
    store.run("verify", "frail", at=failure("object_damaged").split("Try --at ")[1])
    victim.unlink()
    failure("object_missing")
    number = c.keel("backup", "base", "frail")["base"]
    store.run("verify", "frail")
    assert store.of_one("verify", "frail", all=True, exits=FAILED)["reason"] == "object_missing"

    # Nothing is dropped behind a base that is damaged.
    before = objects(store, vm)
    base = next(file for file in before if int(file.name[:12]) == 999_999_999_999 - number)
    sound = base.read_bytes()
    base.write_bytes(sound[::-1])
    store.run("prune", "frail", before="0s", exits=FAILED)
    base.write_bytes(sound)
    assert store.of_one("prune", "frail", before="0s", dry_run=True)["objects"] == before.index(base)
    assert store.of_one("prune", "frail", before="1h")["objects"] == 0
    assert set(before) <= set(objects(store, vm))
    store.run("prune", "frail", before="0s")
    assert objects(store, vm)[0] == base
    store.run("verify", "frail", all=True)


def test_mistakes_get_clear_errors(c, store, tmp_path):
    def complaint(*arguments, exits=USAGE, **options):
        return store.run(*arguments, exits=exits, **options)["message"]

    assert "no time" in complaint("verify", "name=*", at="yesterday")
    assert "has passed" in complaint("prune", "name=*", before="2199-01-01T00:00:00Z")
    assert "neither" in complaint("prune", "", before="0s")
    assert "--key" in complaint("verify", "name=*", key=None)
    assert "not a key" in complaint("verify", "name=*", key=c.profile)
    assert "BUCKET" in complaint("list", store="s3://vault")
    assert "nowhere" in complaint("list", store=tmp_path / "nowhere", exits=FAILED)
    key = shutil.copy(store.options["key"], tmp_path)
    assert subprocess.run([BUILD / "bin/keel", "backup", "keygen", key]).returncode == USAGE
    (tmp_path / "saved").write_text("\ufeff" + open(key).read() + " \r\n\r\n")
    store.run("list", key=tmp_path / "saved")

    settings = (c.directory / "servers/h1/keeld.toml").read_text()
    for old, new, words in (("public-", "public-0", "not a public key"),
                            ("public-", "secret-", "secret half"),
                            ("[backup]", '[backup]\nselect = "teller"', "KEY=VALUE")):
        (tmp_path / "keeld.toml").write_text(settings.replace(old, new))
        checked = subprocess.run([BUILD / "bin/keeld", "--check", "--config", tmp_path / "keeld.toml"],
                                 capture_output=True, text=True)
        assert checked.returncode == USAGE and words in checked.stderr


def test_sending_has_the_lowest_priority(c):
    def niceness():
        daemon = str(c.server("h1")["pid"])
        listed = subprocess.check_output(["ps", "-L", "-o", "ni=,comm=", "-p", daemon, "--ppid", daemon])
        return {int(line.split()[0]) for line in listed.splitlines() if line.endswith(b"keel-backup-out")}
    wait_for(lambda: niceness() == {19}, "the senders' threads")


@needs_s3
@pytest.mark.network_faults
def test_a_locked_bucket_takes_chosen_vms_from_hosts_that_cannot_read_it(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3)
    with S3Server.start(tmp_path / "s3", object_lock=True) as server:
        rule = ("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>"
                "<DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>"
                "</Rule></ObjectLockConfiguration>")
        assert server.call("PUT", "?object-lock=", rule.encode())[0] == 200
        store = Store(tmp_path / "key", server=server)
        store.options["store"] += "/prod/eu"
        c.add_settings(store.make_key() + 'select = "tier=gold"\n')
        create(c, "plain")
        create(c, "gilt", "tier=gold")
        gold = create(c, "gold", "tier=gold")
        pay_and_back_up(c, "gold", 1)
        c.keel("backup", "base", "tier=gold")
        assert reason_of(c, "backup", "base", "plain") == "not_backed_up"
        # Strangers' objects, which sort first and fill more than a page of either listing.
        for strangers in ("a[1-1001]/x", f"gold.{gold['id']}/1-[1-1001]"):
            assert server.call("PUT", f"/prod/eu/{strangers}", b"")[0] == 200
        assert [vm["name"] for vm in store.run("list", key=None)["vms"]] == ["gilt", "gold"]
        settings = c.directory / "servers/h1/keeld.toml"
        doctor = subprocess.run([BUILD / "bin/keel", "doctor", "--config", settings], capture_output=True)
        assert b"the store answers" in doctor.stdout

        as_a_host = store.of_one("verify", "gold", credentials=server.folder / "host", exits=FAILED)
        assert "403" in as_a_host["message"]
        assert "AccessDenied" in store.of_one("prune", "gold", before="0s", exits=FAILED)["message"]
        assert store.of_one("prune", "gold", before="0s", credentials=server.folder / "admin")["objects"] > 0
        assert store.of_one("list", "gold", history=True)["bases"] == 1
        store.run("verify", "tier=gold", all=True)
