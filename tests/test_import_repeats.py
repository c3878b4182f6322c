"""A copy runs only once it can repeat none of its original's swaps, or an operator has accepted those."""

import base64
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from plain_bank import plain_bank

from harness import BUILD, CommandFailed, wait_for
from harness.cluster import run
from harness.etcd_chaos.history import FOLDER, History

REFUSED = 3


class Site:
    """A VM named `original` that has made one swap. Request N makes swap N, of the key kN."""

    def __init__(self, cluster, folder, service, bank=None):
        self.cluster, self.keel, self.service, self.bank = cluster, cluster.keel, service, bank
        self.export, self.audit = folder / "export", folder / "audit"
        self.stream = cluster.create_vm("original", safe_to_end="between-requests")["id"]
        self.pay("original", 1)

    def put(self, vm, number, timeout=30):
        target, body = f"/v1/vms/{vm}/inbox/clerk/{number}", f"settle k{number} paid".encode()
        return self.cluster.call("PUT", target, body, patience=timeout, timeout=timeout).body.decode()

    def pay(self, vm, *numbers):
        for number in numbers:
            assert self.put(vm, number) == f"settled {number}"

    @contextmanager
    def stalled(self):
        """The service decides nothing for the original."""
        if self.service == "etcd":
            etcdctl, token = History(self.cluster).etcdctl, f"{FOLDER}streams/{self.stream}/token"
            subprocess.run([*etcdctl, "put", token, "9"], check=True, capture_output=True)
            yield
            subprocess.run([*etcdctl, "del", token], check=True, capture_output=True)
        elif self.bank:
            self.bank.refusal = 503, {}
            yield
            self.bank.refusal = None
        else:
            self.cluster.dev("kill", "bank", only_daemon=True)
            yield
            self.cluster.dev("restart", "bank")

    def export_with_open_swaps(self, last, then=lambda: None):
        with ThreadPoolExecutor(last) as pool, self.stalled():
            for number in range(2, last + 1):
                pool.submit(self.put, "original", number)
                self.cluster.wait_for_vm("original", lambda vm: vm["swaps_issued"] == number)
            self.cluster.wait_for_vm("original", lambda vm: vm["committed"] == vm["checkpoint"])
            self.keel("vm", "export", "original", self.export)
            then()

    def risk(self, vm, *swaps, **options):
        """What `keel vm accept` shows when it refuses."""
        with pytest.raises(CommandFailed) as refused:
            self.keel("vm", "accept", vm, *swaps, **options)
        assert refused.value.code == REFUSED
        return json.loads(str(refused.value).removeprefix("exit 3: " + refused.value.message))["risks"][0]

    def is_held(self, vm, swaps):
        with pytest.raises(CommandFailed, match=f"could repeat swaps {swaps} of its original") as refused:
            self.keel("vm", "start", vm)
        return refused.value.code == REFUSED

    def start(self, vm, *swaps, **options):
        self.keel("vm", "accept", vm, *swaps, **options)
        self.keel("vm", "start", vm)

    def original_goes_on(self, *numbers):
        fenced = self.cluster.events(kind="stream_fenced")
        self.pay("original", *numbers)
        return self.cluster.events(kind="stream_fenced") == fenced


@pytest.fixture
def site(request, start_cluster, tmp_path):
    service = getattr(request, "param", "keel-bank")
    cluster = start_cluster(etcd_outlet=service == "etcd")
    if service != "plain":
        yield Site(cluster, tmp_path, service)
        return
    with plain_bank(cluster) as bank:
        yield Site(cluster, tmp_path, service, bank)


def with_services(*services):
    return pytest.mark.parametrize("site", services, indirect=True)


every_service = with_services("keel-bank", "etcd", "plain")


@every_service
def test_a_copy_waits_until_the_swaps_since_its_export_are_accepted(site):
    site.keel("vm", "export", "original", site.export)
    site.pay("original", 2, 3)
    site.keel("vm", "delete", "original")
    said = run(BUILD / "bin/keel", "--profile", site.cluster.profile, "vm", "import", "copy", site.export)
    site.keel("vm", "move", "copy")
    assert site.is_held("copy", "2-3") and "keel vm accept copy 2-3\n" in said

    assert site.put("copy", 1) == "settled 1"
    risk = site.risk("copy", "2")
    assert (risk["swaps"], risk["fenced"], risk["last_applied"]) == ("2-3", True, 3)
    assert [one["number"] for one in risk["decided"]] == ([3] if site.bank else [2, 3])
    if site.service == "keel-bank":
        assert re.search('2 +"k2" +"paid" +swapped', said)
    with pytest.raises(TimeoutError):
        site.put("copy", 2, timeout=1)
    assert site.cluster.vm("copy")["swaps_issued"] == 1

    site.start("copy", "2-3")
    assert site.put("copy", 2) == "refused 2: the key holds paid"
    assert "2-3" in site.cluster.events(kind="import_accepted")[0]["detail"]


@every_service
def test_open_swaps_that_a_live_original_has_settled_are_not_sent_again(site):
    site.export_with_open_swaps(13)
    site.pay("original", *range(2, 16))
    site.keel("vm", "import", "copy", site.export, send_undecided=True)
    if site.bank:  # It has dropped their outcomes, so only its own records can give them.
        assert site.is_held("copy", "2-")
        still_open = site.risk("copy", "1-", beside_original=True)["open"]
        assert [one["number"] for one in still_open] == list(range(2, 14))
        site.audit.write_text("\n".join(json.dumps(
            {"stream": site.stream, "number": number, "swapped": True, "value": "cGFpZA==",
             "key": base64.b64encode(f"k{number}".encode()).decode()}) for number in range(1, 16)))
        assert site.risk("copy", outcomes=site.audit)["swaps"] == "14-"
    assert site.is_held("copy", "14-")
    assert site.risk("copy", "14-15", beside_original=True)["last_applied"] == 15
    assert site.risk("copy", "14-")["swaps"] == "14-"
    site.start("copy", "14-", beside_original=True)
    site.pay("copy", *range(2, 14))  # If sent again, they would be refused.
    assert site.original_goes_on(16)


@every_service
def test_open_swaps_that_the_service_never_got_are_sent_by_one_copy(site):
    def delete():
        site.keel("vm", "delete", "original", accept_loss=True)
        reports = [f"/v1/hosts/{host}/report" for host in site.cluster.hosts]
        wait_for(lambda: not any(site.cluster.get(one)["vms"] for one in reports), "its primary to end")

    site.export_with_open_swaps(3, then=delete)
    for name in ("first", "second"):
        site.keel("vm", "import", name, site.export)
    site.keel("vm", "start", "first")
    site.pay("first", 2, 3)
    assert site.is_held("second", "2-")
    assert "another copy" in site.risk("second", "2-")["why"]
    site.start("second", "2-", resend_open=True)
    assert site.put("second", 3) == "refused 3: the key holds paid"


@with_services("plain")
def test_a_service_that_cannot_show_a_stream_is_asked_with_the_originals_own_token(site):
    site.export_with_open_swaps(2)
    site.pay("original", 2)
    token = site.bank.streams[site.stream].token
    assert token[1] > 1
    site.keel("vm", "import", "copy", site.export)
    risk = site.risk("copy")
    assert (risk["swaps"], risk["last_applied"], risk["open"]) == ("3-", 2, [])
    assert site.original_goes_on(3) and site.bank.streams[site.stream].token == token


def test_an_original_may_go_on_after_the_import_until_it_is_deleted(site):
    site.keel("vm", "stop", "original")
    site.keel("vm", "export", "original", site.export)
    site.keel("vm", "import", "copy", site.export)
    assert site.is_held("copy", "2-")
    site.keel("vm", "export", "copy", site.export.with_name("again"))
    site.keel("vm", "start", "original")
    assert site.original_goes_on(2)
    site.keel("vm", "delete", "original")
    assert site.risk("copy")["swaps"] == "2-2"

    site.keel("vm", "delete", "copy")  # It never ran, so its own copy answers to the first original.
    site.keel("vm", "import", "second", site.export.with_name("again"))
    assert site.is_held("second", "2-2")
    site.start("second", "2-2")
    site.put("second", 2)

    site.keel("vm", "export", "second", site.export.with_name("third"))
    site.pay("second", 3)
    site.keel("vm", "delete", "second")
    site.keel("vm", "import", "third", site.export.with_name("third"))
    assert site.is_held("third", "2-2")  # Of the second's stream, where its guest's swap 3 is number 2.
    site.start("third", "2-2")
    site.put("third", 3)
    site.pay("third", 4)


def test_an_original_that_this_cluster_has_no_record_of_is_not_fenced(site):
    """Through the HTTP API, which lets the import name it as another cluster would see it, or not at all."""
    def call(method, target, body=None, status=200):
        response = site.cluster.call(method, target, json.dumps(body).encode() if body else b"", patience=30)
        assert response.status == status, response.body
        return json.loads(response.body)

    site.export_with_open_swaps(2)
    with open(site.export / "state.img", "rb") as image:
        state = base64.b64encode(image.read(64 << 20).rstrip(b"\0")).decode()
    site.pay("original", 2)
    end = {"parts": 0, "state": state, "send_undecided": True}
    elsewhere = {"original": {"name": "elsewhere", "id": site.stream, "generation": 1}}
    for name, original, swaps in (("named", elsewhere, "3-"), ("unnamed", {}, "2-")):
        call("PUT", f"/v1/vms/{name}/import?memory_mib=16&generation=1", status=201)
        site.cluster.wait_for_vm(name, lambda vm: vm["protected"])
        call("POST", f"/v1/vms/{name}/accept?swaps=1-", status=409)
        call("POST", f"/v1/vms/{name}/import", end | original)
        call("POST", f"/v1/vms/{name}/start")
        held = site.cluster.wait_for_vm(name, lambda vm: vm["state"] == "halted")
        assert f"swaps {swaps} " in held["reason"]
        too_little = "swaps=1-1000&resend_open=true&beside_original=true"
        assert call("POST", f"/v1/vms/{name}/accept?{too_little}")["held"]
    call("POST", "/v1/vms/unnamed/accept?replace=true", status=409)
    call("POST", "/v1/vms/named/accept?replace=true&beside_original=true", status=400)
    for nonsense in ("", "-", "-3", "3-2", "1-2-3", "all"):
        call("POST", f"/v1/vms/named/accept?swaps={nonsense}", status=400)
    assert site.original_goes_on(3)
    assert [one["number"] for one in site.cluster.audit() if one["kind"] == "applied"] == [1, 2, 3]


@every_service
@pytest.mark.parametrize("known", [True, False], ids=["in_this_cluster", "with_no_record_here"])
def test_a_copy_replaces_an_original_that_still_runs(site, known):
    site.keel("vm", "export", "original", site.export)
    if not known:
        run(*History(site.cluster).etcdctl, "del", "/keel/vms/original")
    said = run(BUILD / "bin/keel", "--profile", site.cluster.profile, "vm", "import", "copy", site.export)
    assert "keel vm accept copy --replace\n" in said
    assert "keel vm accept copy 2- --beside-original\n" in said
    assert not site.risk("copy", "2-")["fenced"]
    assert site.original_goes_on(2, 3)

    risk = site.risk("copy", replace=True)
    assert (risk["swaps"], risk["fenced"]) == ("2-3", True)
    site.keel("vm", "move", "copy")
    site.start("copy", "2-3")
    assert not site.keel("vm", "accept", "copy", replace=True)["held"]  # A repeat.
    if known:  # Nor does a later generation pass the fence.
        site.keel("vm", "move", "original", no_wait=True)
    with pytest.raises(TimeoutError):
        site.put("original", 4, timeout=2)
    assert site.cluster.events(kind="stream_fenced", vm="original")
    assert site.put("copy", 4) == "settled 2"


def test_a_replaced_original_whose_site_returns_does_not_blame_the_lease_store(start_cluster, tmp_path):
    cluster = start_cluster(hosts=3)
    site = Site(cluster, tmp_path, "keel-bank")
    site.keel("vm", "export", "original", site.export)
    site.keel("vm", "import", "copy", site.export)
    cluster.wait_for_vm("copy", lambda vm: vm["protected"])
    assert not site.keel("vm", "accept", "copy", replace=True)["held"]
    cluster.dev("reboot", *cluster.hosts)
    cluster.wait_for_vm("original", lambda vm: "replaced by a copy" in vm["reason"], timeout=60)
    assert not site.keel("status")["unexplained"]
    site.keel("vm", "delete", "original", accept_loss=True)


def test_an_original_is_fenced_only_for_a_held_copy_on_three_disks(start_cluster, tmp_path):
    cluster = start_cluster(hosts=4, racks=3)
    site = Site(cluster, tmp_path, "keel-bank")
    site.keel("vm", "export", "original", site.export)
    site.keel("vm", "import", "copy", site.export, hosts="h1,h2,h3")
    cluster.dev("kill", "h3")
    cluster.wait_for_vm("copy", lambda vm: not vm["protected"], via=["h1"])
    with pytest.raises(CommandFailed, match="not fenced.*three current replicas"):
        site.keel("vm", "accept", "copy", "2-", replace=True)
    site.keel("vm", "accept", "copy", "2-", beside_original=True)
    with pytest.raises(CommandFailed, match="fences nothing"):
        site.keel("vm", "accept", "copy", replace=True)
    assert site.original_goes_on(2)


def test_a_copy_that_is_imported_while_the_service_is_down_waits_for_it(site):
    site.keel("vm", "export", "original", site.export)
    site.keel("vm", "delete", "original")
    with site.stalled():
        assert "service has not said" in site.keel("vm", "import", "copy", site.export)["reason"]
        with pytest.raises(CommandFailed, match="service has not said"):
            site.keel("vm", "accept", "copy", "1-")
    site.start("copy")
    site.pay("copy", 1, 2)


def test_a_copy_may_take_the_name_of_its_deleted_original(site):
    site.keel("vm", "export", "original", site.export)
    site.pay("original", 2)
    site.keel("vm", "delete", "original")
    site.keel("vm", "import", "original", site.export)
    assert site.is_held("original", "2-2")
    site.start("original", "2-2")
    site.pay("original", 1)


def test_a_copy_sends_no_open_swap_until_it_is_started(site):
    def delete():
        site.keel("vm", "delete", "original", accept_loss=True)
        reports = [f"/v1/hosts/{host}/report" for host in site.cluster.hosts]
        wait_for(lambda: not any(site.cluster.get(one)["vms"] for one in reports), "its primary to end")

    site.export_with_open_swaps(3, then=delete)
    site.keel("vm", "import", "copy", site.export)
    site.keel("vm", "accept", "copy")
    site.keel("vm", "move", "copy")
    time.sleep(1)
    assert sum(one["kind"] == "applied" for one in site.cluster.audit()) == 1
    site.keel("vm", "start", "copy")
    site.pay("copy", 2, 3)


@pytest.mark.parametrize("other", ["nobody", "a later copy of the first export", "the original"])
def test_a_copy_of_a_copy_is_held_if_another_of_its_line_may_have_run(site, other):
    tuesday = site.export.with_name("tuesday")
    site.keel("vm", "export", "original", site.export)
    if other != "the original":
        site.keel("vm", "delete", "original")
    site.keel("vm", "import", "second", site.export)
    site.start("second", "2-", beside_original=other == "the original")
    site.keel("vm", "export", "second", tuesday)
    site.keel("vm", "delete", "second")
    if other == "a later copy of the first export":
        site.keel("vm", "import", "third", site.export)
        site.start("third", "2-")
    site.keel("vm", "import", "fourth", tuesday)
    if other == "nobody":
        site.keel("vm", "start", "fourth")
        site.pay("fourth", 2)
    else:
        assert site.is_held("fourth", "1-")


def test_an_import_is_a_repeat_only_until_the_copy_has_run(site):
    site.keel("vm", "export", "original", site.export)
    site.keel("vm", "delete", "original")
    assert len({site.keel("vm", "import", "copy", site.export)["id"] for _ in range(2)}) == 1
    site.start("copy")
    site.pay("copy", 2)
    site.keel("vm", "stop", "copy")
    with pytest.raises(CommandFailed, match="since its import") as refused:
        site.keel("vm", "import", "copy", site.export)
    assert refused.value.code == REFUSED


def test_a_held_copy_is_recovered_without_waiting_for_the_service(site):
    site.keel("vm", "export", "original", site.export)
    site.keel("vm", "import", "copy", site.export, hosts="h1,h2,h3")
    site.cluster.dev("kill", "h1", "h2", wipe=True)
    time.sleep(2)  # Past the lease.
    site.cluster.dev("restart", "h1", "h2")
    wait_for(lambda: site.cluster.call("GET", "/v1/vms/copy/recover").status == 200, "a plan")
    assert site.cluster.recover("copy", timeout=20)["state"] == "stopped"


def test_a_halted_original_stays_halted_through_a_power_cut_after_its_import(site):
    cluster = site.cluster
    empty = cluster.dev("snapshot", "bank")["snapshot"]
    site.pay("original", 2)
    cluster.dev("kill", "bank", restore=empty)
    cluster.dev("restart", "bank")
    site.keel("vm", "move", "original", no_wait=True)
    cluster.wait_for_vm("original", lambda vm: vm["state"] == "halted")
    with pytest.raises(CommandFailed, match="halted for good.*lost data") as refused:
        site.keel("vm", "accept", "original", "1-")
    assert refused.value.code == REFUSED
    site.keel("vm", "export", "original", site.export)
    site.keel("vm", "import", "copy", site.export)
    assert site.risk("copy")["fenced"]
    cluster.dev("kill", *cluster.hosts)
    cluster.dev("restart", *cluster.hosts)
    cluster.wait_for_vm("original", lambda vm: vm["state"] == "halted")


def test_an_acceptance_that_was_not_used_does_not_pass_to_a_copy_of_the_copy(site):
    site.keel("vm", "export", "original", site.export)
    site.pay("original", 2)
    site.keel("vm", "delete", "original")
    site.keel("vm", "import", "drill", site.export)
    site.keel("vm", "accept", "drill", "2-2")
    site.keel("vm", "export", "drill", site.export.with_name("again"))
    site.keel("vm", "delete", "drill")
    site.keel("vm", "import", "copy", site.export.with_name("again"))
    assert site.is_held("copy", "1-")
