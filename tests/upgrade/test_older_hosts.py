"""What a host of 0.3.0 cannot know is not guessed."""

import itertools
import os
import shutil
import signal
import time

import pytest

from harness import BUILD, CommandFailed, wait_for
from harness.cluster import run
from open_bugs import open_bug
from test_calls import connect, dropping, failure, once
from upgrade.servers import H1, H2, H3, H4, HOSTS
from upgrade.test_rolling import site  # noqa: F401

pytestmark = pytest.mark.parametrize("site", ["0.3.0"], indirect=True)


def test_a_paused_vm_is_not_deleted_on_the_word_of_a_host_that_cannot_say_what_it_owes(site):  # noqa: F811
    site.cluster.create_vm("teller", hosts=[H1, H2, H3])
    site.crash(H1, H2, H3)
    site.cluster.wait_for_vm("teller", lambda vm: vm["state"] == "paused", via=[H4])
    with pytest.raises(CommandFailed, match="--accept-loss"):
        site.cluster.keel("vm", "delete", "teller")
    site.start(H1, H2, H3)


@pytest.mark.network_faults
@pytest.mark.parametrize("hop", ["to the first host", pytest.param("to the primary", marks=open_bug(
    "a-held-request-pays-again-in-a-new-vm, after a forget at a primary of 0.3.0"))])
def test_a_late_request_does_not_run_again_after_an_old_primary_forgets(site, hop):  # noqa: F811
    c = site.cluster
    site.stop(H4)
    site.installed[H4] = BUILD
    site.start(H4)
    assert site.await_start(H4)
    c.create_vm("teller", hosts=[H1, H2, H3])
    assert once(c, H4, "PUT", "/v1/vms/teller/inbox/other/1", b"count")[0] == 200
    link = connect(c, H4)
    port = link.sock.getsockname()[1]
    late = f"tcp sport {port}" if hop == "to the first host" else "ip saddr 127.0.9.4 ip daddr 127.0.9.1"
    request = "PUT", "/v1/vms/teller/inbox/branch/1", b"settle invoice paid"
    with dropping("close", f"tcp sport {port} tcp flags fin"):
        with dropping("wall", late):
            link.request(*request)
            time.sleep(0.3)
            link.close()
            assert once(c, H2, *request)[0] == 200
            assert once(c, H1, "DELETE", "/v1/vms/teller/inbox/branch")[0] == 200
        time.sleep(2)  # TCP tries again within this.
    assert c.send("teller", "count") == "settled 1 refused 0"


def test_no_swap_is_kept_for_a_trace_while_an_older_host_could_miss_its_refusal(site):  # noqa: F811
    numbers = itertools.count(1)

    def kept():
        number = next(numbers)
        site.cluster.call("PUT", f"/v1/vms/teller/inbox/east/{number}", f"settle key{number} paid".encode())
        return site.cluster.keel("trace", "teller", "east", number)["swaps"]
    for host in HOSTS:
        site.stop(host)
    site.build = BUILD
    site.start(*HOSTS)
    assert all(site.await_start(host) for host in HOSTS)
    site.cluster.create_vm("teller")
    assert kept() == []
    site.cluster.keel("host", "raise-level")
    wait_for(kept, "the level to reach the primary")


def test_an_older_host_is_not_asked_whether_a_vm_needs_force(site):  # noqa: F811
    cluster = site.cluster
    for host in (H1, H2, H3):
        site.stop(host)
        site.installed[host] = BUILD
        site.start(host)
        assert site.await_start(host)
    cluster.create_vm("vm", guest="counter", hosts=[H1, H2, H3])
    site.crash(H3, H4)
    cluster.send("vm", "count", via=[H1])
    for host in (H1, H2):
        os.killpg(site.processes[host].pid, signal.SIGSTOP)
        run("cp", "-a", site.folder(host) / "data", site.folder(host) / "old")
        os.killpg(site.processes[host].pid, signal.SIGCONT)
    cluster.send("vm", "count", via=[H1])
    time.sleep(1)  # For etcd to hear of that commit.
    site.crash(H1, H2)
    for host in (H1, H2):
        shutil.rmtree(site.folder(host) / "data")
        (site.folder(host) / "old").rename(site.folder(host) / "data")
    site.start(*HOSTS)
    assert all(site.await_start(host) for host in HOSTS)
    cluster.wait_for_vm("vm", lambda vm: "no replica that answers has it" in vm["reason"], via=[H1])

    for _ in range(30):  # The command draws its first host.
        with pytest.raises(CommandFailed) as refusal:
            cluster.keel("vm", "recover", "vm")
        assert "needs no force" not in str(refusal.value)
    cluster.keel("vm", "recover", "vm", accept_loss=True)
    assert cluster.send("vm", "count")


def copy_disk(site, host, name):  # noqa: F811
    os.killpg(site.processes[host].pid, signal.SIGSTOP)
    run("cp", "-a", site.folder(host) / "data", site.folder(host) / name)
    os.killpg(site.processes[host].pid, signal.SIGCONT)


def put_back(site, host, name):  # noqa: F811
    shutil.rmtree(site.folder(host) / "data")
    (site.folder(host) / name).rename(site.folder(host) / "data")


def upgrade(site, host):  # noqa: F811
    site.stop(host)
    site.installed[host] = BUILD
    site.start(host)
    assert site.await_start(host)


def test_a_good_disk_on_an_older_host_is_recovered_from_once_that_is_upgraded(site):  # noqa: F811
    def await_plans(text):
        wait_for(lambda: all(text in cluster.call("GET", "/v1/vms/vm/recover", via=[host]).body.decode()
                             for host in site.installed), text)
    cluster = site.cluster
    upgrade(site, H2)
    upgrade(site, H3)
    cluster.create_vm("vm", guest="counter", hosts=[H2, H1, H3])
    site.crash(H3, H4)
    cluster.send("vm", "count", via=[H2])
    copy_disk(site, H1, "old")
    cluster.send("vm", "count", via=[H2])  # So that this host is the one to claim.
    copy_disk(site, H2, "old")
    confirmed = cluster.send("vm", "count", via=[H2])
    time.sleep(1)  # For etcd to hear of that commit.
    copy_disk(site, H1, "good")
    site.crash(H1, H2)
    for host in (H1, H2):
        put_back(site, host, "old")
    site.installed[H1] = BUILD  # One of 0.3.0 would claim the VM and miss the loss.
    site.start(*HOSTS)
    assert all(site.await_start(host) for host in HOSTS)
    cluster.wait_for_vm("vm", lambda vm: "no replica that answers has it" in vm["reason"], via=[H2])
    site.stop(H1)
    put_back(site, H1, "good")
    del site.installed[H1]
    site.start(H1)
    assert site.await_start(H1)

    for host in site.installed:  # So that none shows a plan for want of knowing that host's release.
        wait_for(lambda: cluster.get("/v1/hosts", [host])["hosts"][0]["wire_version"] == 5, "its release")
    await_plans(f"restart {H1} with 0.4.0")
    with pytest.raises(CommandFailed, match=f"restart {H1} with 0.4.0"):
        cluster.keel("vm", "recover", "vm", accept_loss=True)
    site.stop(H1)
    retry = ("--profile", cluster.profile, "vm", "recover", "vm", "--accept-loss", "--no-wait")
    wait_for(lambda: "lose more than" in failure(*retry).message, "the refusal of a staler survivor")
    site.installed[H1] = BUILD
    site.start(H1)
    assert site.await_start(H1)
    await_plans(f'"survivor":"{H1}"')
    cluster.keel("vm", "recover", "vm", accept_loss=True)
    assert int(cluster.send("vm", "count")) == int(confirmed) + 1


@open_bug("a host of 0.3.0 claims a VM whose last commit two disks have lost")
def test_an_older_host_does_not_undo_a_reply_that_two_disks_have_lost(site):  # noqa: F811
    cluster = site.cluster
    upgrade(site, H2)
    upgrade(site, H3)
    cluster.create_vm("vm", guest="counter", hosts=[H2, H1, H3])
    site.crash(H3, H4)
    for host in (H2, H1):  # So that the older host is the one to claim.
        cluster.send("vm", "count", via=[H2])
        copy_disk(site, host, "old")
    confirmed = cluster.send("vm", "count", via=[H2])
    time.sleep(1)  # For etcd to hear of that commit.
    site.crash(H1, H2)
    for host in (H1, H2):
        put_back(site, host, "old")
    site.start(*HOSTS)
    assert all(site.await_start(host) for host in HOSTS)
    noticed = "no replica that answers has it"
    vm = cluster.wait_for_vm("vm", lambda vm: vm["state"] == "running" or noticed in vm["reason"], via=[H2])
    assert vm["state"] == "paused" or cluster.send("vm", "count") != confirmed


@pytest.mark.parametrize("upgraded", [(H1, H2, H3), (H2, H3, H4)], ids=["silent", "primary"])
def test_a_revocation_does_not_succeed_beside_a_silent_older_host(site, upgraded):  # noqa: F811
    """It may only be cut off, and then go on by its old list, or pass requests on to an older primary."""
    for host in upgraded:
        site.stop(host)
        site.installed[host] = BUILD
        site.start(host)
        assert site.await_start(host)
    site.stop(H4)
    with pytest.raises(CommandFailed, match="is not known to be upgraded") as unsure:
        site.cluster.keel("cert", "revoke", "client:east")
    assert unsure.value.code == 5
    site.start(H4)
