"""An original that was replaced while its hosts were down stays closed through a rebuild."""

import re
from contextlib import suppress

from harness import wait_for
from https_receiver import Receiver
from open_bugs import open_bug
from test_copy_reviews import review
from test_old_lease_store import wait_until_status_says_why
from test_restart import keel
from test_services import Service
from test_vm_outlets import callee_program  # noqa: F401


@open_bug("a rebuild reopens an original that was replaced while its hosts were down", race=True)
def test_an_original_that_was_replaced_while_paused_stays_closed_through_a_rebuild(
        start_cluster, callee_program, tmp_path):  # noqa: F811
    c = start_cluster(hosts=6, racks=3, lease_members=1)
    with Receiver(c, tmp_path) as receiver:  # A host needs some outlet.
        receiver.add_outlets()
    for config in c.directory.glob("servers/*/keeld.toml"):  # A bank's fence would halt the original.
        config.write_text(re.sub(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text()))
    c.add_settings("")
    ledger = Service(c, callee_program, "--memory", 128, "--outlet", "plain", "--hosts", "h4,h5,h6").name
    c.wait_until_protected(ledger)
    c.keel("vm", "export", ledger, tmp_path / "export")
    c.keel("vm", "import", "copy", tmp_path / "export", "--hosts", "h1,h2,h3")
    c.wait_for_vm("copy", lambda vm: vm["protected"])
    c.dev("kill", "h4", "h5", "h6")
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    assert not review(c, "copy", "--replace", "--withdrawn", "--calls")["held"]
    c.keel("vm", "start", "copy")
    c.dev("kill", "h1", "h2", "h3")
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store", *c.hosts)
    wait_until_status_says_why(c, "h1")
    wait_for(lambda: keel(c, "lease-store", "rebuild").returncode == 0, "a rebuild")
    c.keel("vm", "start", "copy")
    c.wait_until_protected(ledger)
    assert c.call("PUT", "/v1/vms/copy/inbox/west/1").status == 200
    with suppress(TimeoutError):  # A closed VM keeps its callers waiting.
        assert c.call("PUT", f"/v1/vms/{ledger}/inbox/west/1", timeout=8).status != 200
