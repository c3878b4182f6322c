"""Known issues with backups."""

import re

from backup_store import await_backups
from open_bugs import open_bug

USUAL_LAG_S = 10


@open_bug("after all three of a VM's hosts restart, its backup waits for a new base", race=True)
def test_a_backup_goes_on_after_all_of_a_vms_hosts_restart(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    c.create_vm("probe", guest="probe", memory_mib=64)
    c.send("probe", "scribble 0 8192 1 4096 1")
    await_backups(c, "probe")
    for settings in c.directory.glob("servers/*/keeld.toml"):  # A base then takes as long as one of 3 GiB.
        settings.write_text(re.sub(r"read_mib_per_s = \d+", "read_mib_per_s = 1", settings.read_text()))
    # A busy VM always has a few seconds unsent. With the store away, this one surely has.
    store, away = c.directory / "backups", c.directory / "away"
    store.rename(away)
    c.send("probe", "scribble 0 1024 1 4096 2")
    unsent = c.vm("probe")["checkpoint"]
    c.wait_for_vm("probe", lambda vm: all((one["applied"] or 0) >= unsent for one in vm["replicas"]))
    c.dev("kill", *c.hosts)
    away.rename(store)
    c.dev("restart", *c.hosts)
    c.send("probe", "scribble 0 8 1 4096 3")
    due = c.wait_until_protected("probe")["checkpoint"]
    c.wait_for_vm("probe", lambda vm: vm["backup"] and (vm["backup"]["checkpoint"] or 0) >= due,
                  timeout=USUAL_LAG_S)
