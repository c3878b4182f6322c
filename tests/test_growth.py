"""A VM's memory and disk can grow."""

import re

import pytest

from harness import BUILD, CommandFailed, wait_for

TENANT = BUILD / "guests/tenant"
BLOCKS_IN_A_MIB = 256


@pytest.mark.no_stand_ins
def test_the_old_program_keeps_its_sizes_and_the_next_has_the_new_ones_on_every_replica(cluster, tmp_path):
    c = cluster
    c.create_vm("vm", guest="tenant", memory_mib=16, disk_mib=1, hosts=["h1", "h2", "h3"], kind="worker")
    assert int(c.send("vm", "fill 40")) < 16
    total, old_last = c.send("vm", "sum"), c.send("vm", "mark 7")
    with pytest.raises(CommandFailed, match="shrink"):
        c.keel("vm", "grow", "vm", memory=8)

    c.dev("kill", "h3")  # It learns of neither step until both are done.
    c.keel("vm", "grow", "vm", memory="2G", disk=8)
    c.keel("vm", "move", "vm", to="h2")
    assert (c.send("vm", "sum"), c.send("vm", "mark 7")) == (total, old_last)
    assert c.vm("vm")["program"]["outgrown"]
    c.keel("vm", "export", "vm", tmp_path / "export")
    c.keel("vm", "core", "vm", tmp_path / "core")

    c.keel("vm", "restart", "vm", program=TENANT)
    assert not c.vm("vm")["program"]["outgrown"]
    assert (c.send("vm", "fill 40"), c.send("vm", "mark 9")) == ("40", str(8 * BLOCKS_IN_A_MIB - 1))
    total = c.send("vm", "sum")
    c.dev("restart", "h3")
    c.wait_until_protected("vm")

    def check():
        assert [c.send("vm", ask) for ask in ("sum", f"block {old_last}", "block 2047")] == [total, "7", "9"]
    for host in ("h3", "h4"):
        c.keel("vm", "move", "vm", to=host)
        check()

    # Now only the replicas know the sizes.
    c.dev("kill", *c.hosts)
    c.dev("delete-records")
    c.dev("restart", *c.hosts)
    assert c.call("POST", "/v1/lease-store/rebuild?start_found=true", patience=30).status == 200
    assert c.wait_until_protected("vm")["memory_mib"] == 2048
    check()


def test_a_declaration_grows_a_vm_once(cluster, tmp_path):
    file = tmp_path / "vms.toml"
    for memory in (16, 64):
        file.write_text(f'[[vm]]\nname = "vm"\nprogram = "{TENANT}"\nkind = "worker"\n'
                        f'memory = {memory}\ndisk = {memory}\n')
        cluster.keel("apply", file, yes=True, watch=0)
    assert cluster.send("vm", "fill 40") == "40"
    assert cluster.send("vm", "mark 1") == str(64 * BLOCKS_IN_A_MIB - 1)
    assert cluster.keel("apply", file)["changes"] == []


def test_a_vm_does_not_grow_beyond_its_hosts(cluster):
    cluster.create_vm("vm")
    for host in cluster.hosts:
        config = cluster.directory / "servers" / host / "keeld.toml"
        config.write_text(re.sub(r"memory_mib = \d+", "memory_mib = 256", config.read_text()))
    cluster.dev("restart", *cluster.hosts)
    wait_for(lambda: {host["memory_mib"] for host in cluster.get("/v1/hosts")["hosts"]} == {256}, "the limit")
    cluster.wait_until_protected("vm")
    with pytest.raises(CommandFailed, match="no room"):
        cluster.keel("vm", "grow", "vm", memory=512)
    assert cluster.keel("vm", "grow", "vm", memory=128)["memory_mib"] == 128


def test_the_room_for_keys_counts_in_placement_and_goes_with_an_export(cluster, tmp_path):
    def disk_used():
        return sum(host["disk_used_mib"] for host in c.keel("host", "list")["hosts"])

    c = cluster
    c.create_vm("vm", guest="counter")
    assert c.keel("vm", "send", "vm", "count", client="east", number=1)["reply"] == "1"
    before = disk_used()
    assert c.keel("vm", "grow", "vm", key_room="16M")["key_room_mib"] == 16
    assert disk_used() == before + 3 * 16
    for size, refusal in [("8M", "shrink"), ("1M", "must be from"), ("17G", "must be from")]:
        with pytest.raises(CommandFailed, match=refusal):
            c.keel("vm", "grow", "vm", key_room=size)
    assert not c.vm("vm")["program"]["outgrown"]

    c.keel("vm", "export", "vm", tmp_path / "export")
    assert c.keel("vm", "import", "copy", tmp_path / "export")["key_room_mib"] == 16
    assert c.keel("vm", "send", "copy", "count", client="east", number=1)["reply"] == "1"
