"""Audit files that an earlier release wrote, whose lines have no sums."""

import json

from harness import wait_for
from test_audit import folder_of, misspell, trail
from test_restart import keel
from upgrade.servers import H1, HOSTS
from upgrade.stored import after


def other_copies(c, name):
    paths = (folder_of(c, host) / name for host in HOSTS if host != H1)
    size = (folder_of(c, H1) / name).stat().st_size
    return [path for path in paths if path.exists() and path.stat().st_size == size]


def one_action(site, _folder):
    c = site.cluster
    assert c.call("POST", f"/v1/hosts/{H1}/uncordon", via=[H1]).status == 200
    sound = wait_for(lambda: [path for path in folder_of(c, H1).glob("*.jsonl")
                              if b"result_of" in path.read_bytes()], "the action's result")[0]
    wait_for(lambda: len(other_copies(c, sound.name)) >= 2, "its copies")
    return sound.name


@after(one_action, "0.5.0")
def test_a_repair_does_not_let_a_changed_letter_outvote_the_sound_copy(lifted):
    site, c = lifted, lifted.cluster
    actions = trail(c, all=True)
    site.crash(H1)  # So only the damaged copy is left to repair from.
    damaged, *lost = wait_for(lambda: other_copies(c, site.notes), "its copies")
    misspell(damaged)
    for copy in lost:
        copy.unlink()
    wait_for(lambda: len(other_copies(c, site.notes)) >= 2, "a new copy", 120)
    site.start(H1)
    assert site.await_start(H1)
    wait_for(lambda: c.get("/v1/status")["hosts"]["up"] == len(HOSTS), "every host")
    done = keel(c, "--json", "audit", "--all")
    read = json.loads(done.stdout)
    assert done.returncode == 1 and read["damaged_copies"] == []
    assert {version["line"]["action"]: H1 in version["hosts"] for version in read["disputed_lines"]} == {
        "host uncordon": True, "host uncordoo": False}
    assert read["actions"] == [action for action in actions if action["action"] != "host uncordon"]
