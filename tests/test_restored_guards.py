"""A restore, an import or a rebuild does not undo what an operator has done to guard a VM."""

import re
from datetime import datetime, timezone

import pytest

from backup_store import Store, await_backups
from harness import wait_for
from https_receiver import Receiver
from test_backup_choices import successor_of
from test_backups import REFUSED, create
from test_copy_reviews import review
from test_gateway import Web, certify, program  # noqa: F401
from test_old_lease_store import rebuild
from test_services import Service


@pytest.fixture
def c(start_cluster):
    return start_cluster(hosts=3, racks=3, lease_members=1, backups=True)


@pytest.fixture
def store(c):
    return Store(c.directory / "backup.key", c.directory / "backups")


def import_copy(c, original, folder):
    c.keel("vm", "export", original, folder)
    c.keel("vm", "import", "copy", folder)
    c.wait_for_vm("copy", lambda vm: vm["protected"])


@pytest.mark.parametrize("known_to", ["the store", "the cluster"])
def test_a_restore_to_an_earlier_time_keeps_a_later_client_authority(
        c, store, start_cluster, program, tmp_path, known_to):  # noqa: F811
    def stored():
        return store.of_one("list", web.name).get("hostnames", {}).get(web.hostname)

    web, authority = Web(c, program), certify(tmp_path, "root")
    await_backups(c, web.name)
    wait_for(stored, "the store to have the hostname")
    then = datetime.now(timezone.utc).isoformat()
    if known_to == "the cluster":
        store.folder.rename(tmp_path / "backups")
        store = Store(store.options["key"], tmp_path / "backups")
    c.keel("vm", "expose", web.name, web.hostname, "--client-ca", authority)
    if known_to == "the cluster":
        c.keel("vm", "delete", web.name, accept_loss=True)
    else:
        wait_for(lambda: stored()["client_ca"], "the store to have the authority")
        c = successor_of(c, start_cluster)
    store.run("restore", web.name, into=c, at=then, replace=True, accept_repeats=True)
    [exposure] = c.keel("vm", "hostnames")["hostnames"]
    assert exposure["settings"]["client_ca"] == authority.read_text()


def test_a_restore_prefers_the_backups_authority_to_an_older_one_of_the_cluster(
        c, store, start_cluster, program, tmp_path):  # noqa: F811
    old, new = certify(tmp_path, "old"), certify(tmp_path, "new")
    web = Web(c, program, "--client-ca", new)
    await_backups(c, web.name)
    wait_for(lambda: store.of_one("list", web.name).get("hostnames"), "the store to have the hostname")
    c.dev("kill", *c.hosts)
    standby = start_cluster(hosts=3, racks=3, lease_members=1)
    standby.keel("vm", "create", web.name, program=program, http=8080, memory=128, expose=web.hostname,
                 client_ca=old)
    standby.keel("vm", "delete", web.name)
    store.run("restore", web.name, into=standby, accept_repeats=True, exits=REFUSED)
    [exposure] = standby.keel("vm", "hostnames")["hostnames"]
    assert exposure["settings"]["client_ca"] == new.read_text()


def test_a_replaced_original_is_restored_stopped_and_held(c, store, program, tmp_path):  # noqa: F811
    with Receiver(c, tmp_path) as receiver:
        receiver.add_outlets()
    for config in c.directory.glob("servers/*/keeld.toml"):  # A bank would remember the copy.
        config.write_text(re.sub(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text()))
    c.add_settings("")
    original = Service(c, program, "--memory", 128, "--outlet", "plain").name
    import_copy(c, original, tmp_path / "export")
    assert not review(c, "copy", "--replace", "--withdrawn", "--calls")["held"]
    c.keel("backup", "base", original)
    c.keel("vm", "move", original)  # Whatever its holder had noted is committed by then.
    await_backups(c, original)

    c.dev("kill", *c.hosts, "lease-store", wipe=True)
    c.dev("restart", "lease-store", *c.hosts)
    c.add_settings("")
    wait_for(lambda: c.get("/v1/status")["hosts"]["up"] == 3, "the new hosts")
    store.run("restore", original, into=c, replace=True, withdrawn=True, start=True, exits=REFUSED)
    report = review(c, original, "--listed", "--calls")
    assert report["held"] and report["other_copy"]
    assert not c.vm(original)["goal"]["run"]


def test_a_copy_that_replaces_its_original_gets_the_labels_that_backups_choose_by(c, tmp_path):
    create(c, "teller", "tier=prod")
    import_copy(c, "teller", tmp_path / "export")
    assert c.vm("copy")["labels"] == {}
    assert not review(c, "copy", "--replace")["held"]
    assert c.vm("copy")["labels"] == {"tier": "prod"}


def test_a_rebuild_keeps_the_latest_labels_without_backups(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    create(c, "ledger", "tier=test")
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    c.keel("vm", "label", "ledger", "tier=prod")
    wait_for(lambda: sum("prod" in file.read_text() for file in c.directory.rglob("backup-labels")) == 3,
             "each host to keep them")
    c.dev("kill", *c.hosts)
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store", *c.hosts)
    rebuild(c)
    assert c.wait_until_protected("ledger")["labels"] == {"tier": "prod"}
