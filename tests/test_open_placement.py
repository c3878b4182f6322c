"""Open bugs of placement."""

import re
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from urllib.parse import urlencode

from harness import CommandFailed, wait_for
from open_bugs import open_bug
from test_gateway import program  # noqa: F401
from test_services import Service

CAPACITY_MIB = 96
LARGE_REPLY = urlencode({"path": "/?size=1000000"})


def reply_size(cluster, vm, client):
    """The client goes on awaiting the reply, so the VM keeps it."""
    connection = HTTPSConnection(cluster.servers["h1"]["address"], context=cluster.tls, timeout=30)
    with closing(connection):
        try:
            connection.request("PUT", f"/v1/vms/{vm}/inbox/{client}/1?{LARGE_REPLY}",
                               headers={"Keel-Awaits": "7 1 1"})
            answer = connection.getresponse()
            return len(answer.read()) if answer.status == 200 else 0
        except (OSError, HTTPException) as error:
            raise TimeoutError(f"no answer for {client}") from error


@open_bug("no room is set aside for a VM's tables, which outgrow its hosts' capacity", race=True)
def test_a_vms_tables_fit_the_hosts_that_it_was_given(start_cluster, program):  # noqa: F811
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    for config in c.directory.glob("servers/*/keeld.toml"):
        config.write_text(re.sub(r"disk_mib = \d+", f"disk_mib = {CAPACITY_MIB}", config.read_text()))
    c.add_settings("")
    wait_for(lambda: [host["disk_mib"] for host in c.get("/v1/hosts")["hosts"]] == [CAPACITY_MIB] * 3,
             "the new capacity")
    try:
        vm = Service(c, program, "--memory", 64, "--key-room", 16).name
    except CommandFailed as refusal:
        assert "the cluster is full" in str(refusal)
        return
    answered = [client for client in (f"client-{n}" for n in range(120)) if reply_size(c, vm, client)]
    kept = sum(reply_size(c, vm, client) for client in answered)  # A repeat does not reach the guest.
    assert kept <= CAPACITY_MIB << 20
