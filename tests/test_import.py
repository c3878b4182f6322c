"""`keel vm export` and `keel vm import`."""

import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, Teller, tally, wait_for
from harness.cluster import run
from test_owed_swaps import acknowledge

USAGE = 2


def refusal(cluster, *arguments, **options):
    with pytest.raises(CommandFailed) as failure:
        cluster.keel("vm", "import", *arguments, **options)
    assert cluster.call("GET", f"/v1/vms/{arguments[0]}").status == 404
    return failure.value.code, failure.value.message


def put(cluster, vm, number, text):
    response = cluster.call("PUT", f"/v1/vms/{vm}/inbox/clerk/{number}", text.encode(), patience=30)
    return response.body.decode()


def applied(cluster, vm):
    stream = cluster.vm(vm)["id"]
    return [one["number"] for one in cluster.audit() if one["kind"] == "applied" and one["stream"] == stream]


def test_a_copy_remembers_its_inbox_and_has_a_stream_of_its_own(steady_cluster, tmp_path):
    c = steady_cluster
    c.create_vm("original")
    assert put(c, "original", 1, "settle a paid") == "settled 1"
    c.keel("vm", "stop", "original")
    c.keel("vm", "export", "original", tmp_path / "export")
    c.keel("vm", "start", "original")
    with Teller(c, "original") as teller:
        assert c.keel("vm", "import", "copy", tmp_path / "export")["state"] == "stopped"
        c.keel("vm", "accept", "copy", "2-", beside_original=True)
        c.keel("vm", "start", "copy")
        assert put(c, "copy", 1, "settle a paid") == "settled 1"
        assert put(c, "copy", 2, "settle b paid") == "settled 2"
        c.keel("vm", "move", "copy")
        assert put(c, "copy", 3, "settle a paid") == "refused 3: the key holds paid"
        with pytest.raises(CommandFailed, match="since its import"):  # A repeat undoes nothing.
            c.keel("vm", "import", "copy", tmp_path / "export")
        assert put(c, "copy", 4, "count") == "settled 2 refused 1"
        teller.wait_for_progress()
    assert applied(c, "copy") == [1, 2]
    assert not c.events(kind="stream_fenced")
    assert "ready to settle" in c.call("GET", "/v1/vms/copy/console").body.decode()
    assert tally(c, teller).lost == tally(c, teller).wrong_replies == 0


@pytest.mark.network_faults
@pytest.mark.parametrize("stand_ins", [False, True])
def test_an_export_during_a_takeover_has_every_reply(start_cluster, tmp_path, stand_ins):
    """Backups hear of a commit later than clients do. A stalled disk then holds up the takeover."""
    def taking_over(vm):
        if stand_ins:  # One may have taken the stalled disk's place, and then nothing is held up.
            return vm["primary"] not in (None, "h1")
        return (vm["state"], vm["primary"]) == ("starting", "h2")

    c = start_cluster(stand_ins=stand_ins)
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    with Teller(c, "teller", per_s=1000) as teller, ThreadPoolExecutor() as pool:
        stall = c.dev("slow-disk", "h3", mib_per_s=0)["fault"]
        teller.wait_for_progress(50)
        c.dev("kill", "h1")
        c.wait_for_vm("teller", taking_over)
        told = teller.answered[-1].reply
        exporting = pool.submit(c.keel, "vm", "export", "teller", tmp_path / "export")
        wait([exporting], timeout=1)
        c.dev("heal", stall)
        exporting.result()
    assert told.encode() in (tmp_path / "export/state.img").read_bytes()


def test_a_vm_that_stays_paused_can_be_exported(cluster, tmp_path):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    cluster.dev("kill", "h1", "h2")
    assert cluster.keel("vm", "export", "teller", tmp_path / "export", host="h3")["checkpoint"] > 0
    assert cluster.keel("vm", "export", "teller", tmp_path / "unasked")["host"] == "h3"
    cluster.dev("heal")


def test_open_swaps_are_never_sent_on_a_guess(start_cluster, tmp_path):
    """The import is into a cluster with another bank, so only a file can give their outcomes."""
    c, export, audit = start_cluster(), tmp_path / "export", tmp_path / "audit"
    c.create_vm("original")
    assert put(c, "original", 1, "settle taken paid") == "settled 1"
    requests = {2: "settle taken again", 3: "settle free paid"}
    replies = {2: "refused 2: the key holds paid", 3: "settled 3"}
    c.dev("kill", "bank")
    with ThreadPoolExecutor() as pool:
        for number, text in requests.items():
            pool.submit(put, c, "original", number, text)
            c.wait_for_vm("original", lambda vm: vm["swaps_issued"] == number)
        c.wait_for_vm("original", lambda vm: vm["committed"] == vm["checkpoint"])
        c.keel("vm", "export", "original", export)
        c.dev("restart", "bank")
    lines = [json.dumps(one) for one in c.audit()]
    _, second, third = (line for line in lines if '"applied"' in line)

    def still_open(vm):
        report = json.loads(c.call("POST", f"/v1/vms/{vm}/accept?swaps=1-&beside_original=true",
                                   patience=30).body)
        assert report["held"]
        return [one["number"] for one in report["risks"][0]["open"]]

    c = start_cluster()
    audit.write_text(second + "\nnonsense")
    assert refusal(c, "copy", export, outcomes=audit)[0] == USAGE
    for text, numbers in (("", [2, 3]), (third, [2, 3]),
                          (second.replace('"key": "dGFrZW4="', '"key": "eA=="'), [2, 3]), (second, [3])):
        audit.write_text(text)
        c.keel("vm", "import", "copy", export, outcomes=audit, send_undecided=True)
        assert still_open("copy") == numbers

    audit.write_text("\ufeff" + "\r\n".join(lines))
    c.keel("vm", "import", "copy", export, outcomes=audit)
    # It has not run, so its own export passes on the outcomes that it was given.
    c.keel("vm", "export", "copy", tmp_path / "again")
    c.keel("vm", "import", "grandchild", tmp_path / "again")
    for name in ("copy", "grandchild"):
        c.keel("vm", "accept", name, "4-", beside_original=True)
        c.keel("vm", "start", name)
        assert {number: put(c, name, number, text) for number, text in requests.items()} == replies
        assert put(c, name, 4, f"settle {name} paid") == "settled 4"
        assert applied(c, name) == [1]

    audit.write_text("\ufeff\r\n" + second)
    c.keel("vm", "import", "sender", export, outcomes=audit)
    c.keel("vm", "accept", "sender", "3-", resend_open=True, beside_original=True)
    c.keel("vm", "start", "sender")
    assert {number: put(c, "sender", number, text) for number, text in requests.items()} == replies
    assert applied(c, "sender") == [1]


@pytest.fixture
def export(steady_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("export") / "sound"
    steady_cluster.create_vm("small", disk_mib=1)
    steady_cluster.send("small", "count")
    steady_cluster.keel("vm", "stop", "small")
    steady_cluster.keel("vm", "export", "small", folder)
    return folder


def flip(file, offset=0):
    with open(file, "r+b") as image:
        byte = os.pread(image.fileno(), 1, offset)[0]
        os.pwrite(image.fileno(), bytes([byte ^ 1]), offset)


def edit(file, old, new):
    file.write_text(file.read_text().replace(old, new))


@pytest.mark.parametrize("name, damage, message", [
    ("memory.img", flip, "damaged"),
    ("disk.img", lambda file: flip(file, 2**20 - 1), "damaged"),
    ("state.img", flip, "damaged"),
    ("memory.img", lambda file: os.truncate(file, 2**20), "cut short"),
    ("disk.img", lambda file: os.truncate(file, 2**21), "damaged"),
    ("state.img", os.remove, "cannot read"),
    ("vm.json", os.remove, "not the manifest"),
    ("vm.json", lambda file: os.truncate(file, 100), "not JSON"),
    ("vm.json", lambda file: edit(file, '"generation": 1', '"generation": 0'), "checksum"),
    ("vm.json", lambda file: edit(file, '"format": 3', '"format": 4'), "format 4"),
])
def test_a_damaged_export_is_refused_by_name(steady_cluster, export, tmp_path, name, damage, message):
    subprocess.run(["cp", "-r", "--sparse=always", export, tmp_path / "damaged"], check=True)
    damage(tmp_path / "damaged" / name)
    code, said = refusal(steady_cluster, "damaged", tmp_path / "damaged")
    assert code == USAGE and name in said and message in said


def test_an_import_takes_no_other_vms_name_and_no_unsound_page(steady_cluster, export):
    with pytest.raises(CommandFailed, match="already a VM"):
        steady_cluster.keel("vm", "import", "small", export)
    assert steady_cluster.call("PUT", "/v1/vms/small/import/1", patience=10).status == 409
    begin = "/v1/vms/half/import?memory_mib=8&generation=1"
    assert steady_cluster.call("PUT", begin, patience=10).status == 201
    page_with_a_wrong_sum = b"\0\0\0\x10" + bytes(12) + b"x" * 4096
    for body in (page_with_a_wrong_sum, b"short"):
        assert steady_cluster.call("PUT", "/v1/vms/half/import/1", body, patience=10).status == 400
    steady_cluster.keel("vm", "start", "half", no_wait=True)
    vm = steady_cluster.wait_for_vm("half", lambda vm: vm["protected"] and vm["goal"]["run"])
    assert (vm["state"], vm["reason"]) == ("starting", "its import is not finished")


def test_an_import_outlives_its_primary_and_its_command(cluster, tmp_path):
    c, export = cluster, tmp_path / "export"
    c.create_vm("big", guest="probe", memory_mib=128, disk_mib=8)
    for request in ("scribble 0 25000 1 4096 1", "write 3 0 200"):
        c.send("big", request, patience=30)
    c.keel("vm", "stop", "big")
    digests = c.keel("vm", "export", "big", export)["digests"]
    for host in ("h2", "h3"):
        c.dev("slow-disk", host, mib_per_s=30)

    def reaches(checkpoint):
        answer = c.call("GET", "/v1/vms/copy", via=["h4"])
        return answer.status == 200 and json.loads(answer.body)["committed"] >= checkpoint

    command = [BUILD / "bin/keel", "--profile", c.profile, "vm", "import", "copy", export,
               "--hosts", "h1,h2,h3"]
    with subprocess.Popen(command) as first:
        wait_for(lambda: reaches(4), "some parts")
        first.kill()
    with subprocess.Popen(command) as second:
        wait_for(lambda: reaches(8), "more parts")
        assert c.vm("copy")["state"] == "starting"
        c.dev("restart", "h1")
        c.dev("heal")
        assert second.wait(120) == 0

    def images():
        replicas = c.keel("replica", "show", "copy")["replicas"]
        return all(one.get("stable") for one in replicas) and {
            (one["digests"]["memory"], one["digests"]["disk"]) for one in replicas}

    assert wait_for(images, "stable replicas") == {(digests["memory"], digests["disk"])}
    c.keel("vm", "accept", "copy", "1-", beside_original=True)
    for vm in ("big", "copy"):
        c.keel("vm", "start", vm)
    address = c.send("big", "address 24999")
    assert c.send("copy", f"peek {address}") == c.send("big", f"peek {address}") != "0"


def has_a_socket(pid):
    with suppress(OSError):
        return any(os.readlink(one).startswith("socket:") for one in Path(f"/proc/{pid}/fd").iterdir())


def test_a_page_that_changes_after_its_check_never_reaches_the_copy(start_cluster, tmp_path):
    c, root, export = start_cluster(stand_ins=True), tmp_path / "root", tmp_path / "export"
    root.mkdir()
    shutil.copy(BUILD / "guests/settle", root)
    (root / "ledger").write_bytes(b"balance: 100" + os.urandom(12 << 20))
    c.keel("vm", "create", "teller", root=root, program="/settle", disk=64)
    c.keel("vm", "export", "teller", export)
    good = (export / "disk.img").read_bytes()

    frozen = c.dev("pause", *c.hosts)["fault"]
    with subprocess.Popen([BUILD / "bin/keel", "--profile", c.profile, "vm", "import", "copy", export],
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as first:
        wait_for(lambda: has_a_socket(first.pid), "the check to pass")
        with open(export / "disk.img", "r+b") as disk:
            os.pwrite(disk.fileno(), b"balance: 900", good.index(b"balance: 100"))
            c.dev("heal", frozen)
            assert b"disk.img is damaged" in first.communicate()[1]
            os.pwrite(disk.fileno(), b"balance: 100", good.index(b"balance: 100"))

    with pytest.raises(CommandFailed, match="not finished"):
        c.keel("vm", "export", "copy", tmp_path / "half")
    c.keel("vm", "import", "copy", export)
    c.keel("vm", "export", "copy", tmp_path / "again")
    assert (tmp_path / "again/disk.img").read_bytes() == good


def test_a_review_lists_the_requests_that_a_copy_would_go_on_with_and_a_restart_drops_them(cluster, tmp_path):
    c = cluster
    c.create_vm("original", safe_to_end="between-requests")
    c.dev("pause", "bank")
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(put, c, "original", 1, "settle a paid")
        c.wait_for_vm("original", lambda vm: vm["swaps_issued"] and vm["committed"] == vm["checkpoint"])
        c.keel("vm", "export", "original", tmp_path / "export")
        c.dev("resume", "bank")
        assert reply.result() == "settled 1"
    said = run(BUILD / "bin/keel", "--profile", c.profile, "vm", "import", "copy", tmp_path / "export")
    assert "may have paid them: clerk/1." in said
    review = c.keel("vm", "accept", "copy", replace=True)
    assert review["taken_requests"] == [{"client": "clerk", "number": 1}]
    with pytest.raises(CommandFailed, match='"reason": "held"'):
        c.keel("vm", "restart", "copy", program=BUILD / "guests/settle", kill=True, finish_within=0)
    acknowledge(c, "copy")
    c.keel("vm", "start", "copy")
    assert json.loads(put(c, "copy", 1, "settle a paid"))["error"] == "abandoned"
