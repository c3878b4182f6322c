"""A console can be followed, and shipped from the hosts' files, with no line lost."""

import itertools
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import BUILD, wait_for
from test_files import fail_over
from test_restart import keel

CHATTER = BUILD / "guests/chatter"


def lines(word, last, first=1):
    return [f"{word} {n} of a service that has a good deal to say for itself" for n in range(first, last + 1)]


@contextmanager
def following(cluster, vm, file, *options):
    command = [BUILD / "bin/keel", "--profile", cluster.profile, "vm", "logs", vm, "--follow", *options]
    with open(file, "w") as out, subprocess.Popen(command, stdout=out, stderr=subprocess.PIPE) as follower:
        try:
            yield follower
        finally:
            follower.kill()


def records(folder):
    return [json.loads(line) for file in sorted(folder.rglob("*.jsonl"))
            for line in file.read_bytes().split(b"\n")[:-1]]


def shipped(*folders):
    """The lines that a shipper has once it has dropped each id that it had seen."""
    by_id = {}
    for record in itertools.chain(*map(records, folders)):
        line = (record["offset"], record["text"])
        assert by_id.setdefault(record["id"], line) == line
    return [text for _, text in sorted(by_id.values())]


def test_no_line_is_lost_or_repeated_through_moves_failovers_and_restarts(cluster, tmp_path):
    c, seen = cluster, tmp_path / "seen"
    c.add_settings(f'[console]\ndir = "{tmp_path}/console"\nrepeat_s = 0\n')
    c.create_vm("vm", guest="chatter", args=["old"], hosts=["h1", "h2", "h3"], kind="worker")
    c.send("vm", "lines 5000")
    assert keel(c, "vm", "logs", "vm").stdout.splitlines() == lines("old", 5000)
    with following(c, "vm", seen) as follower:
        wait_for(seen.read_text, "the follower to begin")
        c.send("vm", "chat 1")
        c.keel("vm", "move", "vm", to="h4")
        fail_over(c, "vm")
        fail_over(c, "vm")
        c.wait_until_protected("vm")
        c.dev("kill", *c.hosts, only_daemon=True)
        c.dev("restart", *c.hosts)
        c.wait_until_protected("vm")
        expected = lines("old", int(c.send("vm", "chat 0")))
        c.keel("vm", "restart", "vm", "--program", CHATTER, "--", "new")
        expected += lines("new", int(c.send("vm", "lines 3000")))
        wait_for(lambda: seen.read_text().endswith(expected[-1] + "\n"), "the follower's last line")
        assert seen.read_text().splitlines() == expected
        wait_for(lambda: expected[-1] in shipped(tmp_path / "console"), "the files' last line")
        assert shipped(tmp_path / "console") == expected

        c.keel("vm", "export", "vm", tmp_path / "export")
        c.keel("vm", "import", "copy", tmp_path / "export")
        assert keel(c, "vm", "logs", "copy").stdout.splitlines() == expected
        c.keel("vm", "delete", "vm")
        assert b"has been deleted" in follower.communicate(timeout=60)[1] and follower.returncode == 0


@pytest.mark.no_stand_ins
def test_keels_own_line_takes_none_of_the_programs(cluster, tmp_path):
    c = cluster
    c.add_settings(f'[console]\ndir = "{tmp_path}/console"\nrepeat_s = 0\n')
    c.create_vm("vm", guest="chatter", args=["old", "deaf"], kind="worker")
    c.send("vm", "lines 2000")
    c.send("vm", "say half a li")
    c.keel("vm", "restart", "vm", "--program", CHATTER, "--grace", 0.2, "--", "new")
    c.send("vm", "lines 2000")
    shown = keel(c, "vm", "logs", "vm").stdout.splitlines()
    assert shown[2001].startswith("keel: the program was killed")
    assert shown == [*lines("old", 2000), "half a li", shown[2001], *lines("new", 2000)]
    wait_for(lambda: shown[-1] in shipped(tmp_path / "console"), "the files' last line")
    assert shipped(tmp_path / "console") == shown


def test_lines_that_a_lost_host_had_filed_or_could_not_file_come_from_the_next(cluster, tmp_path):
    c, folder = cluster, tmp_path / "console"
    folder.mkdir()
    (folder / "h1").touch()
    c.add_settings(f'[console]\ndir = "{folder}"\nrepeat_s = 3600\nkeep_s = 0\n')
    c.create_vm("vm", guest="chatter", hosts=["h1", "h2", "h3"])
    c.send("vm", "lines 3000")
    wait_for(lambda: c.metric("h1", "keel_consoles_unwritten") == 1 or records(folder), "h1 to fail")
    c.send("vm", "lines 1000")
    c.dev("kill", "h1")
    wait_for(lambda: shipped(folder) == lines("line", 4000), "the next primary's files")

    (folder / "h1").unlink()
    c.dev("restart", "h1")
    lost = c.wait_until_protected("vm")["primary"]
    c.send("vm", "lines 1")
    c.dev("kill", lost)
    others = [folder / host for host in c.hosts if host != lost]
    c.send("vm", 'say "quoted"\x1b[2J\u2028é\nunfinished')
    c.send("vm", "exit")
    expected = [*lines("line", 4001), '"quoted"\x1b[2J\u2028é', "unfinished"]
    wait_for(lambda: shipped(*others) == expected, "all lines on the hosts that are left")
    c.dev("restart", lost)
    c.keel("vm", "delete", "vm")
    wait_for(lambda: not list(folder.rglob("*.jsonl")), "the files to go with the VM", 60)


def test_a_secret_that_is_printed_in_two_parts_reaches_no_follower_and_no_file(cluster, tmp_path):
    c, seen = cluster, tmp_path / "seen"
    c.add_settings(f'[console]\ndir = "{tmp_path}/console"\n')
    (tmp_path / "token").write_text("hunter2-secret")
    c.keel("vm", "create", "vm", program=CHATTER, secret=f"TOKEN={tmp_path}/token")
    with following(c, "vm", seen, "--json"):
        def followed():
            return "".join(json.loads(line)["console"] for line in seen.read_text().split("\n")[:-1])
        c.send("vm", "say a hunter2-")
        assert wait_for(followed, "the first part") == "a "
        c.send("vm", "say secret, and a hunt")
        c.send("vm", "say ress\n")
        wait_for(lambda: followed().endswith("\n"), "the line's end")
        assert followed() == "a ********, and a huntress\n"
    assert wait_for(lambda: shipped(tmp_path / "console"), "the file") == ["a ********, and a huntress"]


def test_a_cursor_waits_for_text_and_says_what_it_has_missed(cluster):
    def read(query, status=200):
        response = c.call("GET", f"/v1/vms/vm/console?{query}", via=["h4"], patience=60, timeout=60)
        assert response.status == status, response.body
        return response

    c = cluster
    c.create_vm("vm", guest="chatter", hosts=["h1", "h2", "h3"])
    first = read("after=start").headers["Keel-Cursor"]
    assert read(f"after={first}&wait_ms=50").body == b""
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(read, f"after={first}&wait_ms=30000")
        c.send("vm", "lines 1")
        assert waiting.result().body.decode().splitlines() == lines("line", 1)
    assert [one["action"] for one in c.keel("audit", vm="vm")["actions"]].count("vm logs") == 1

    for _ in range(10):
        last = int(c.send("vm", "lines 30000"))
    text = "".join(line + "\n" for line in lines("line", last))
    late = read(f"after={first}")
    skipped = int(late.headers["Keel-Skipped"])
    assert 0 < skipped <= len(text) - (16 << 20) and late.body.decode() == text[skipped:skipped + (1 << 20)]
    assert keel(c, "vm", "logs", "vm").stdout == text[skipped:]
    for count in (0, 2, 5000):
        shown = keel(c, "vm", "logs", "vm", "--last", count).stdout
        assert shown.splitlines() == lines("line", last, last - count + 1)

    for query, status in [("after=7", 400), ("after=", 400), ("wait_ms=30001", 413)]:
        read(query, status)
    assert json.loads(read("after=00000000000000ab-0-0", 404).body)["reason"] == "other_vm"
