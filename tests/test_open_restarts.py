"""Known issues with restarts."""

import re

from declarations import ON_EXIT
from open_bugs import open_bug
from test_files import PYTHON, python_root, write
from test_restart import keel

# Its first release pays, and ends as a JVM does once its shutdown hooks have run.
ORDERLY = """
import os, signal, socket, urllib.request
if "RELEASE" not in os.environ:
    urllib.request.urlopen(os.environ["KEEL_OUTLET_URL"] + "/default", b"number=1&key=rent&value=paid").read()
signal.signal(signal.SIGTERM, lambda *_: os._exit(143))
listener = socket.create_server(("", 8080))
while True:
    signal.pause()
"""


@open_bug("a Java service's successor is held, and no command gives the exit code", race=True)
def test_the_exit_code_that_holds_a_successor_is_shown(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    root = python_root(tmp_path / "root")
    write(root / "app", orderly=ORDERLY)
    program = ("--program", PYTHON, "--", "-B", "/app/orderly.py")
    c.keel("vm", "create", "till", "--root", root, "--memory", 64, "--http", 8080, *ON_EXIT, *program)
    c.wait_for_vm("till", lambda vm: vm["program"]["up"])
    answers = [keel(c, "vm", "restart", "till", "--env", "RELEASE=2", *program)]
    is_held = c.vm("till")["held"]
    if answers[0].returncode == 0 and not is_held:
        return
    answers += [keel(c, *command.split()) for command in
                ("status", "vm show till", "vm swaps till", "vm logs till", "events --last 200")]
    said = "".join(answer.stdout + answer.stderr for answer in answers)
    assert re.search(r"(?i)(code|exit\w*|status)\D{0,12}143\b", said), said
