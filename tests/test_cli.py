"""The keel command, as docs/operations/cli.md describes it."""

import base64
import errno
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from declarations import BETWEEN_REQUESTS
from harness import BUILD, CommandFailed, wait_for

USAGE, REFUSED, NO_QUORUM, UNKNOWN, INTERRUPTED = 2, 3, 4, 5, 130
SETTLE = BUILD / "guests/settle"
PROBE = BUILD / "guests/probe"


def command(cluster, *arguments):
    return [BUILD / "bin/keel", "--profile", cluster.profile, *map(str, arguments)]


def text(cluster, *arguments, **options):
    """What a person would see."""
    return subprocess.run(command(cluster, *arguments), stdout=subprocess.PIPE, text=True, check=True,
                          **options).stdout


def failure(cluster, *arguments, **options):
    with pytest.raises(CommandFailed) as raised:
        cluster.keel(*arguments, **options)
    return raised.value.code, raised.value.message


def test_a_vm_from_create_to_delete(steady_cluster):
    c = steady_cluster
    created = c.keel("vm", "create", "life", *BETWEEN_REQUESTS, program=SETTLE, memory="1G", disk=4)
    assert (created["state"], created["protected"], created["memory_mib"]) == ("running", True, 1024)
    assert len({replica["rack"] for replica in created["replicas"]}) == 3
    assert text(c, "vm", "send", "life", "settle life 1") == "settled 1\n"
    assert text(c, "vm", "logs", "life") == "ready to settle\n"
    assert ["life", "running", created["primary"]] in [
        line.split()[:3] for line in text(c, "vm", "list").splitlines()]
    assert failure(c, "vm", "create", "life", program=SETTLE, memory="1G", disk=4)[0] == REFUSED

    assert c.keel("vm", "stop", "life")["state"] == "stopped"
    assert "stopped" in failure(c, "vm", "send", "life", "count")[1]
    assert c.keel("vm", "start", "life")["state"] == "running"
    assert text(c, "vm", "send", "life", "-", input="count") == "settled 1 refused 0"

    c.keel("vm", "delete", "life")
    assert failure(c, "vm", "show", "life")[0] == REFUSED
    wait_for(lambda: not any(replica["vm"] == "life" for host in c.hosts
                             for replica in c.get(f"/v1/hosts/{host}/report")["replicas"]), "its removal")
    assert c.keel("vm", "create", "life", program=SETTLE)["id"] != created["id"]
    assert c.keel("vm", "send", "life", "count")["reply"] == "settled 0 refused 0"


def test_a_restart_keeps_the_disk_the_stream_and_the_inbox(steady_cluster):
    c = steady_cluster
    c.keel("vm", "create", "upgraded", program=PROBE, disk=1, safe_to_end="between-requests")
    for request in ("scribble 0 1 1 4096 7", "write 3 0 1", "swap 1 8 8"):
        c.send("upgraded", request)
    written = c.keel("vm", "send", "upgraded", "digest 0 1", number=1)["reply"]
    c.keel("vm", "restart", "upgraded", program=PROBE)
    assert c.send("upgraded", "digest 0 1") == "0" != written
    assert c.keel("vm", "send", "upgraded", "digest 0 1", number=1)["reply"] == written
    c.send("upgraded", "read 3 0 1")
    assert c.send("upgraded", "digest 0 1") == written

    c.send("upgraded", "exit 3")
    assert c.wait_for_vm("upgraded", lambda vm: vm["state"] == "exited")["exit"] == {"code": 3, "signal": 0}
    assert failure(c, "vm", "start", "upgraded")[0] == REFUSED
    assert c.keel("vm", "restart", "upgraded", program=SETTLE)["state"] == "running"
    assert c.send("upgraded", "settle upgraded 1") == "settled 2"


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("programs")
    (folder / "script").write_text("#!/bin/sh\n")
    (folder / "empty").touch()
    (folder / "cut").write_bytes(SETTLE.read_bytes()[:5000])
    shutil.copy("/bin/true", folder / "dynamic")
    subprocess.run(["cc", "-static", "-xc", "-", "-o", folder / "big"], check=True, text=True,
                   input="char big[100 << 20]; int main(void) { return big[1]; }")
    return folder


@pytest.mark.parametrize("program, code, message", [
    ("script", USAGE, "not an ELF"),
    ("empty", USAGE, "not an ELF"),
    ("cut", USAGE, "cut short"),
    ("dynamic", USAGE, "static"),
    ("missing", USAGE, "No such file"),
    ("big", REFUSED, "MiB"),
])
def test_a_bad_program_is_refused_and_harms_nothing(steady_cluster, programs, program, code, message):
    c = steady_cluster
    c.keel("vm", "create", f"by-{program}", program=SETTLE, safe_to_end="between-requests")
    c.send(f"by-{program}", f"settle {program} 1")
    for verb, name in (("create", "bad"), ("restart", f"by-{program}")):
        failed = failure(c, "vm", verb, name, program=programs / program)
        assert failed[0] == code and message in failed[1]
    assert "bad" not in [vm["name"] for vm in c.keel("vm", "list")["vms"]]
    assert c.send(f"by-{program}", "count") == "settled 1 refused 0"


def test_a_block_past_the_end_of_the_disk_is_an_error_for_the_guest(steady_cluster):
    c = steady_cluster
    c.keel("vm", "create", "blocks", program=PROBE, disk=1)
    for request in ("write 256 0 1", "write 255 0 2", "read 256 0 1", "write -1 0 2"):
        assert c.send("blocks", request) == str(-errno.ERANGE)
    assert c.send("blocks", "write 255 0 1") == "0"


@pytest.mark.parametrize("arguments", [
    "vm show ghost", "vm send ghost hi", "vm logs ghost", "vm stop ghost", "vm start ghost",
    "vm move ghost", "vm delete ghost", "vm forget ghost me", "replica show ghost",
])
def test_an_unknown_vm_is_named(steady_cluster, arguments):
    done = subprocess.run(command(steady_cluster, *arguments.split()), capture_output=True, text=True)
    assert (done.returncode, done.stdout, done.stderr) == (REFUSED, "", "keel: there is no VM named ghost\n")


@pytest.mark.parametrize("arguments", ["", "vm", "vm show", "vm show a/b", "vm send a b --number -1",
                                       f"vm send a b --number {2**64}", "vm send a b --number 0x10",
                                       f"vm create a --program {SETTLE} --memory lots",
                                       f"vm create a --program {SETTLE} --memory -1"])
def test_a_wrong_command_line_exits_with_2(steady_cluster, arguments):
    assert failure(steady_cluster, *arguments.split())[0] == USAGE


def test_numbers_are_decimal_and_replies_keep_their_bytes(steady_cluster):
    c = steady_cluster
    assert c.keel("vm", "create", "padded", program=SETTLE, memory="010")["memory_mib"] == 10
    c.call("PUT", "/v1/vms/padded/inbox/a/1", b"settle padded \xff")
    sent = c.keel("vm", "send", "padded", "settle padded 2", number="010")
    assert sent["number"] == 10 and base64.b64decode(sent["reply_base64"]).endswith(b"holds \xff")


def test_a_request_is_what_is_left_of_standard_input(steady_cluster, tmp_path):
    steady_cluster.create_vm("rest")
    (tmp_path / "batch").write_text("settle rest paid\ncount")
    with open(tmp_path / "batch", "rb", buffering=0) as batch:
        batch.readline()
        assert text(steady_cluster, "vm", "send", "rest", "-", stdin=batch) == "settled 0 refused 0"


def test_a_flag_that_is_false_or_empty_gives_no_consent(steady_cluster):
    steady_cluster.create_vm("kept")
    assert failure(steady_cluster, "vm", "delete", "name=kept", "--yes=false")[0] == REFUSED
    assert failure(steady_cluster, "vm", "delete", "name=kept", "--yes=")[0] == USAGE
    steady_cluster.keel("vm", "delete", "name=kept", "--yes=true")


def test_output_that_cannot_be_written_is_no_success_and_a_reply_can_be_had_again(steady_cluster):
    c = steady_cluster
    c.create_vm("unheard")
    reader, writer = os.pipe()
    os.close(reader)
    with open("/dev/full", "w") as full, open(writer, "w") as unread:
        assert subprocess.run(command(c, "vm", "list"), stdout=full, stderr=full).returncode == UNKNOWN
        for number, output in enumerate((full, unread), 1):
            send = "vm", "send", "unheard", f"settle unheard-{number} paid"
            lost = subprocess.run(command(c, *send), stdout=output, stderr=subprocess.PIPE, text=True)
            assert lost.returncode == UNKNOWN
            options = re.search("again with (.*)", lost.stderr)[1].split()
            assert text(c, *send, *options) == f"settled {number}\n"


def host_config(cluster, host):
    return Path(cluster.servers[host]["data"]).with_name("keeld.toml")


@pytest.mark.parametrize("old, new, code, message", [
    ("rack =", "rakc =", USAGE, "unknown key rakc"),
    ('name = "h1"', 'name = "h2"', USAGE, "is for the host h1"),
    ("ca.pem", "none.pem", USAGE, "none.pem"),
    ("", "", 1, "in use"),
])
def test_keeld_refuses_a_bad_configuration_and_a_second_start(steady_cluster, old, new, code, message):
    good = host_config(steady_cluster, "h1")
    bad = good.with_name("bad.toml")
    bad.write_text(good.read_text().replace(old, new))
    done = subprocess.run([BUILD / "bin/keeld", "--config", bad], capture_output=True, text=True, timeout=60)
    assert done.returncode == code and message in done.stderr
    assert steady_cluster.get("/readyz", via=["h1"])["host"] == "h1"


def test_doctor_finds_what_is_wrong_and_says_what_to_fix(steady_cluster):
    def failures(config):
        done = subprocess.run(command(steady_cluster, "--json", "doctor", "--config", config),
                              capture_output=True)
        checks = json.loads(done.stdout)["checks"]
        failed = {check["check"] for check in checks if check["verdict"] == "failed" and check["fix"]}
        assert done.returncode == bool(failed)
        return failed

    good = host_config(steady_cluster, "h1")
    on_this_machine = failures(good)
    assert on_this_machine <= {"disk"}  # Tests may be running in a tmpfs.
    bad = good.with_name("sick.toml")
    for old, new, check in (("7479", "7470", "lease store"), ("7500", "7501", "outlet"),
                            ('"h1"', '"h2"', "certificate"),
                            ('data_dir = "', 'data_dir = "/dev/shm/', "disk")):
        bad.write_text(good.read_text().replace(old, new))
        assert failures(bad) == on_this_machine | {check}


def test_replicas_are_equal_refuse_old_generations_and_can_be_exported(steady_cluster, tmp_path):
    c = steady_cluster
    c.keel("vm", "create", "audited", program=PROBE, disk=1)
    for request in ("scribble 0 600 1 4096 7", "write 3 0 2"):
        c.send("audited", request)
    address = int(c.send("audited", "address 0"))
    first_word = int(c.send("audited", f"peek {address}")).to_bytes(8, "little", signed=True)
    generation = c.keel("vm", "move", "audited")["generation"]
    c.keel("vm", "stop", "audited")

    def settled():
        replicas = c.keel("replica", "show", "audited")["replicas"]
        return all(r["stable"] and r["digests"] == replicas[0]["digests"] for r in replicas) and replicas

    before = wait_for(settled, "equal replicas")
    assert [replica["promised"] for replica in before] == [generation] * 3
    for answer in c.keel("replica", "stale-write", "audited")["replicas"]:
        assert (answer["refused"], answer["offered"]) == (True, generation - 1)
        assert c.events(kind="refused", host=answer["host"], vm="audited", generation=generation - 1)
    for acceptable in (generation, generation + 1):
        assert failure(c, "replica", "stale-write", "audited", generation=acceptable)[0] == USAGE
    assert settled() == before

    exports = []
    for replica in before:
        folder = tmp_path / replica["host"]
        assert c.keel("vm", "export", "audited", folder, host=replica["host"])["checkpoint"] > 1
        exports.append(((folder / "memory.img").read_bytes(), (folder / "disk.img").read_bytes()))
    (memory, disk), = set(exports)
    assert memory[address:address + 8] == first_word
    assert disk == (bytes(3 * 4096) + memory[address:address + 2 * 4096]).ljust(2**20, b"\0")
    assert failure(c, "vm", "export", "audited", folder)[0] == USAGE
    assert (folder / "disk.img").read_bytes() == disk


def test_events_are_merged_and_followed(steady_cluster):
    c = steady_cluster
    c.keel("vm", "create", "watched", program=SETTLE)
    follow = command(c, "--json", "events", "--follow", "--vm", "watched")
    with subprocess.Popen(["timeout", "60", *follow], stdout=subprocess.PIPE) as events:
        seen = map(json.loads, events.stdout)
        assert next(event for event in seen if event["kind"] == "claimed")["detail"] == "create"
        moved = c.keel("vm", "move", "watched")
        assert next(event for event in seen if event["kind"] == "claimed")["host"] == moved["primary"]
        events.terminate()
    assert len(text(c, "events", "--last", 3).splitlines()) == 3


@pytest.mark.no_stand_ins
def test_status_says_what_is_down_and_exit_codes_tell_no_quorum(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    cluster.dev("pause", "h3")
    cluster.wait_for_vm("teller", lambda vm: not vm["protected"])
    status = text(cluster, "status")
    assert "3 of 4 up; down: h3" in status and "h3 is unreachable" in status

    cluster.dev("kill", *cluster.lease_members[:2])
    done = subprocess.run(command(cluster, "status"), capture_output=True, text=True)
    assert done.returncode == NO_QUORUM and "NO QUORUM" in done.stdout and "1 of 1 running" in done.stdout
    assert cluster.keel("vm", "list")["vms"][0]["state"] == "running"
    assert cluster.keel("vm", "show", "teller")["state"] == "running"
    assert text(cluster, "vm", "logs", "teller") == "ready to settle\n"
    for host in ("h1", "h2", "h4"):  # The primary, a backup, and a host with no part in the VM.
        assert cluster.vm("teller", via=[host])["state"] == "running"
        console = cluster.call("GET", "/v1/vms/teller/console", via=[host], patience=30, timeout=0)
        assert console.body == b"ready to settle\n"
    assert failure(cluster, "vm", "stop", "teller")[0] == NO_QUORUM

    cluster.dev("kill", *cluster.hosts)
    assert failure(cluster, "status")[0] == NO_QUORUM


def test_an_interrupted_send_says_how_to_learn_its_outcome(cluster):
    cluster.create_vm("teller")
    fault = cluster.dev("pause", "bank")["fault"]
    send = ["vm", "send", "teller", "settle once 1"]
    with subprocess.Popen(command(cluster, *send), stderr=subprocess.PIPE, text=True) as sending:
        cluster.wait_for_vm("teller", lambda vm: vm["swaps_issued"] == 1)
        sending.send_signal(signal.SIGINT)
        assert sending.wait() == INTERRUPTED
        options = sending.stderr.read().split()[-4:]
    cluster.dev("heal", fault)
    assert text(cluster, *send, *options) == "settled 1\n"


def test_a_wait_can_time_out_or_be_interrupted_and_the_cluster_goes_on(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    cluster.keel("vm", "stop", "teller")
    fault = cluster.dev("pause", "h2", "h3")["fault"]
    time.sleep(1.5)  # The lease runs out.
    code, message = failure(cluster, "vm", "start", "teller", timeout=1)
    assert code == UNKNOWN and "majority" in message
    with subprocess.Popen(command(cluster, "vm", "start", "teller"), stderr=subprocess.PIPE) as waiting:
        assert b"paused" in waiting.stderr.readline()
        waiting.send_signal(signal.SIGINT)
        assert waiting.wait() == INTERRUPTED
    cluster.dev("heal", fault)
    cluster.wait_until_protected("teller")
