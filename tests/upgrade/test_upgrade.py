"""A cluster that release 0.1.0 made, and that then crashed, goes on under this build."""

import errno
import itertools
import json
from collections import Counter
from contextlib import closing, suppress

from harness import keel, wait_for
from harness.cluster import run
from test_ledger import check_against_the_bank
from upgrade.first_release import (BLOCKS_AT_ONCE, COMPUTATION, PAGES, Request, Told, api_of, applied_keys,
                                   audit, open_swaps, pay_salaries, send)
from upgrade.servers import ADDRESSES, H1, H2, H3, H4, HOSTS, SERVERS
from upgrade.stored import after, fetch, guest, released_client

RUNNING = ("teller", "ledger", "bulk")
# The system calls that order a program's changes to its disk.
DISK_STEPS = "fsync,fdatasync,rename,renameat,renameat2,unlink,unlinkat,ftruncate,fallocate"


def ask(site, vm, text):
    return site.cluster.send(vm, text, via=[host for host in HOSTS if host in site.processes], patience=10,
                             timeout=90)


def check_replies(site, past, *vms, named=None):
    for request, reply in (past.replies | past.open).items():
        if request.vm in vms:
            assert send(site, request._replace(vm=named or request.vm)) == reply, request


def check_that_west_cannot_use_easts_name(site, past, vm, named=None):
    """East has used it since the upgrade, though only for repeats."""
    old = next(one for one in past.replies if (one.vm, one.client) == (vm, "east"))
    with closing(api_of(site, "west", 10)) as api:
        for number in (old.number, 2**64 - 1):
            target = f"/v1/vms/{named or vm}/inbox/east/{number}"
            assert api.call("PUT", target, old.text.encode(), 90).status == 403


def check_memory_and_disk(site, past, vm, memory):
    assert ask(site, vm, f"digest 0 {PAGES}") == past.digests[memory]
    spare = PAGES + BLOCKS_AT_ONCE
    digest = 0
    for first in range(0, PAGES, BLOCKS_AT_ONCE):
        assert ask(site, vm, f"read {first} {spare} {BLOCKS_AT_ONCE}") == "0"
        # The guest's digest is a polynomial in 31, of one 64-bit word after another.
        digest = digest * pow(31, BLOCKS_AT_ONCE * 512, 2**64) + int(
            ask(site, vm, f"digest {spare} {BLOCKS_AT_ONCE}"))
    assert digest % 2**64 == int(past.digests["disk"]) % 2**64


def check_the_bank(site, past, others):
    """Each request that asked for a swap has one decision. `others` are the keys of those not in `past`."""
    entries = audit(site)
    assert entries[:len(past.audit)] == past.audit
    asked = [request.text.split() for request in past.replies | past.open]
    keys = [words[1] for words in asked if words[0] == "settle"]
    keys += [f"payment/{words[1]}" for words in asked if words[0] == "pay"]
    assert Counter(applied_keys(entries)) == Counter([*keys, *others])
    assert not [entry for entry in entries if entry["kind"] == "resent"]


def check_that_nothing_is_lost(site, past):
    c, released = site.cluster, released_client("0.1.0", site.directory.parent)
    for vm in RUNNING:
        now = c.wait_until_protected(vm, timeout=120)
        assert now["id"] == past.vms[vm]["id"] and now["generation"] > past.vms[vm]["generation"]
    assert c.vm("stopped")["state"] == "stopped"
    c.keel("vm", "start", "stopped", timeout=120)
    assert "ready to settle" in c.call("GET", "/v1/vms/teller/console").body.decode()

    # The open swaps are decided without a word from their clients.
    for vm in ("teller", "ledger"):
        c.wait_for_vm(vm, lambda now: now["swaps_answered"] == past.vms[vm]["swaps_issued"])
    check_replies(site, past, *RUNNING, "stopped")
    check_that_west_cannot_use_easts_name(site, past, "teller")
    assert past.salaries["salary-2"] is None
    swaps = past.vms["teller"]["swaps_issued"]
    assert pay_salaries(site, released, "salary-1", "salary-2", "salary-3") == {
        "salary-1": past.salaries["salary-1"], "salary-2": f"settled {swaps}",
        "salary-3": f"settled {swaps + 1}"}
    assert ask(site, "teller", "count") == f"settled {swaps + 1 - 20} refused 20"
    check_the_bank(site, past, ["salary-1", "salary-2", "salary-3"])
    check_memory_and_disk(site, past, "bulk", "memory")
    assert check_against_the_bank(c) == {one.text.split()[1] for one in past.replies | past.open
                                         if one.vm == "ledger"}

    assert c.call("GET", "/v1/vms/deleted", patience=10).status == 404
    wait_for(lambda: past.vms["deleted"]["id"] not in json.dumps(c.get(f"/v1/hosts/{H4}/report")),
             "the deleted VM's last replica to go", 120)


@after(open_swaps, "0.1.0")
def test_a_released_cluster_crashes_and_goes_on_under_this_build(crashed):
    site, c, past = crashed, crashed.cluster, Told.from_notes(crashed.notes)
    site.start_all()
    check_that_nothing_is_lost(site, past)
    # The bank still has its values, and not just its log.
    assert send(site, Request("teller", "west", 10**6, "settle first-0 again")).endswith("holds by-east")

    for host in (H1, H2):
        for vm in RUNNING:
            if c.wait_until_protected(vm, timeout=120)["primary"] != host:
                c.keel("vm", "move", vm, to=host)
                c.wait_until_protected(vm, timeout=120)
        site.crash(host)
        check_replies(site, past, "teller", "ledger")
        assert ask(site, "bulk", f"digest 0 {PAGES}") == past.digests["memory"]
        assert ask(site, "teller", f"settle without-{host} paid").startswith("settled")
        assert ask(site, "ledger", f"pay without-{host} a0 b0 1") == "settled"
        site.start(host)
        assert site.await_start(host)

    for vm, stranger in (("teller", H3), ("ledger", H4), ("bulk", H4)):
        c.wait_until_protected(vm, timeout=120)
        assert c.keel("vm", "move", vm, to=stranger)["primary"] == stranger
    check_replies(site, past, *RUNNING)
    check_memory_and_disk(site, past, "bulk", "memory")
    check_against_the_bank(c)
    later = [f"{prefix}without-{host}" for host in (H1, H2) for prefix in ("", "payment/")]
    check_the_bank(site, past, ["salary-1", "salary-2", "salary-3", "first-0", *later])

    for vm in ("bulk", "deleted"):
        c.keel("vm", "import", f"{vm}-copy", site.directory / f"{vm}.export", timeout=120)
        assert "could repeat swaps" in c.vm(f"{vm}-copy")["reason"]
        c.keel("vm", "accept", f"{vm}-copy", "1-", beside_original=True)
        c.keel("vm", "start", f"{vm}-copy", timeout=120)
    check_memory_and_disk(site, past, "bulk-copy", "exported")
    check_replies(site, past, "deleted", named="deleted-copy")
    check_that_west_cannot_use_easts_name(site, past, "deleted", named="deleted-copy")
    assert ask(site, "deleted-copy", "count") == "settled 1 refused 0"
    assert ask(site, "deleted-copy", "settle copy-1 paid") == "settled 2"
    check_the_bank(site, past, ["salary-1", "salary-2", "salary-3", "first-0", *later, "copy-1"])

    # Names and replies have moved from the journal to the pages after the shelf.
    def uses_pages():
        folder = site.directory / f"teller.{next(exports)}"
        c.keel("vm", "export", "teller", folder)
        return (folder / "state.img").stat().st_size > 256 << 20
    exports = itertools.count()
    wait_for(uses_pages, "the move to pages", 120)
    c.keel("host", "raise-level")
    c.keel("vm", "move", "teller", to=H2 if c.vm("teller")["primary"] == H1 else H1)
    check_replies(site, past, *RUNNING)
    check_replies(site, past, "deleted", named="deleted-copy")
    check_that_west_cannot_use_easts_name(site, past, "teller")


def run_bench(released, folder):
    workload = folder / "small.toml"
    workload.write_text("warmup_s = 0\nduration_s = 2\ndrain_s = 120\n[[class]]\nname = 'teller'\ncount = 2\n"
                        "memory_mib = 16\ninstructions = { per_s = 10, bytes = [100, 100], keys = 50 }")
    report = run(released / "bin/keel", "--json", "bench", workload, "--dir", folder, "--history",
                 folder / "history")
    (folder / "report.json").write_text(report)


def test_a_released_bench_history_keeps_its_figures(tmp_path):
    fetch("bench", "0.1.0", run_bench, tmp_path)
    then, now = json.loads((tmp_path / "report.json").read_text()), keel("check", tmp_path / "history")
    assert then["instructions"] > 10 and {key: now[key] for key in then} == then


@after(open_swaps, "0.1.0")
def test_a_guest_that_the_released_runner_stopped_goes_on_computing(crashed, tmp_path):
    site, c = crashed, crashed.cluster
    site.start_all()
    c.keel("vm", "start", "sums", timeout=120)
    native = run(guest(tmp_path, "compute"), *COMPUTATION, timeout=300)
    wait_for(lambda: c.call("GET", "/v1/vms/sums/console").body, "the result", 300)
    assert c.call("GET", "/v1/vms/sums/console").body.decode().strip() == native.strip()

    # Its memory keeps the access that it had, and later calls take effect.
    address = int(ask(site, "bulk", "address 0"))
    ask(site, "bulk", f"poke {address} {0xc3_00000007_b8}")  # mov $7, %eax; ret
    assert ask(site, "bulk", f"jump {address}") == "7"
    assert ask(site, "bulk", "remap") == "1"
    assert ask(site, "bulk", f"digest 0 {PAGES}") == "0"
    assert ask(site, "bulk", f"syscall 10 {address} 4096 1") == "0"  # mprotect(PROT_READ)
    assert ask(site, "bulk", "read 0 0 1") == str(-errno.EFAULT)
    # It gets a kernel once it needs one.
    assert [ask(site, "bulk", "syscall 32 1") for _ in range(2)] == ["3", "4"]  # dup


def crash_while_opening_the_disks(site):
    """Each server is killed as it enters its Nth step of some kind, with N rising until none gets that far.
    They use different values of N, since a migration that carries on has fewer steps left each time."""
    site.start("lease")
    crashes = Counter()
    for rung in itertools.count():
        for index, server in enumerate(ADDRESSES):
            step = int(1.5**rung) + rung * index
            site.start(server, under=["strace", "-f", "-o", "/dev/null", f"--trace={DISK_STEPS}",
                                      f"--inject={DISK_STEPS}:signal=KILL:when={step}"])
        ended = [server for server in ADDRESSES if not site.await_start(server)]
        assert {site.processes[server].returncode for server in ended} <= {-9}, "a server refused to start"
        crashes.update(ended)
        site.crash(*ADDRESSES)
        if not ended:
            break
    site.crash("lease")
    assert set(crashes) >= set(HOSTS)


def crash_while_the_vms_resume(site):
    claims = len(site.cluster.events(kind="claimed"))

    def claimed():
        return len(site.cluster.events(kind="claimed")) > claims

    def running(count):
        with suppress(TimeoutError):
            return site.cluster.call("GET", "/v1/status", timeout=0).json()["vms"]["running"] >= count

    for moment in (claimed, lambda: running(1), lambda: running(len(RUNNING))):
        site.start(*SERVERS)
        wait_for(moment, "the moment to crash", 120)
        site.crash(*SERVERS)


@after(open_swaps, "0.1.0")
def test_crashes_during_the_first_start_lose_nothing(crashed):
    site, past = crashed, Told.from_notes(crashed.notes)
    crash_while_opening_the_disks(site)
    crash_while_the_vms_resume(site)
    site.start_all()
    check_that_nothing_is_lost(site, past)


def running_copy(site, folder):
    site.keel("vm", "create", "teller", "--program", guest(folder, "settle", site.build))
    site.keel("vm", "export", "teller", folder / "export")
    site.keel("vm", "delete", "teller")
    site.keel("vm", "import", "first", folder / "export")
    site.keel("vm", "start", "first")


@after(running_copy, "0.1.0")
def test_a_copy_that_the_first_release_ran_holds_the_next_copy(lifted, tmp_path):
    second = lifted.cluster.keel("vm", "import", "second", tmp_path / "export")
    assert "could repeat swaps 1-" in second["reason"]
