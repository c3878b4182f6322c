"""Known issues with secrets."""

import base64
import json
import os
from urllib.parse import urlencode

from harness import wait_for
from https_receiver import BREAK
from open_bugs import open_bug
from test_http_outlets import Relay, c, program, receiver  # noqa: F401
from test_languages import GO, SOURCES, output
from test_owed_swaps import owed
from test_restart import REFUSED, keel


def as_option(secret, folder):
    (folder / "token").write_text(secret)
    return "--secret", f"TOKEN={folder}/token"


def shows_part(secret, done):
    return any(secret[at:at + 16] in done.stdout + done.stderr for at in range(len(secret) - 15))


@open_bug("a failed restart quotes the end of a long secret that was printed a line at a time", race=True)
def test_a_failed_restart_shows_no_part_of_a_long_secret(c, program, tmp_path):  # noqa: F811
    secret = base64.encodebytes(os.urandom(1260)).decode().strip()
    output(GO, "build", "-o", tmp_path / "babbler", SOURCES / "babbler.go")
    relay = Relay(c, program, *as_option(secret, tmp_path))
    done = keel(c, "vm", "restart", relay.name, "--program", tmp_path / "babbler")
    assert done.returncode == REFUSED and "before it was up" in done.stderr
    assert not shows_part(secret, done)


@open_bug("the owed list cuts a value before it hides the secrets in it")
def test_the_owed_list_shows_no_part_of_a_long_secret(c, program, tmp_path):  # noqa: F811
    secret = os.urandom(150).hex()
    relay = Relay(c, program, *as_option(secret, tmp_path))
    form = urlencode({"number": 1, "key": "invoice", "value": f"paid with {secret}"})
    swap = f"POST /swaps HTTP/1.1\r\nContent-Length: {len(form)}\r\n\r\n{form}"
    relay.ask(json.dumps({"raw": True, "body": swap}).encode())
    wait_for(relay.swaps_issued, "the swap")
    relay.put(json.dumps({"exit": 1}).encode())
    c.wait_for_vm(relay.name, lambda vm: vm["state"] == "exited")
    wait_for(lambda: owed(c, relay.name)["swaps"], "the swap to be owed")
    assert not shows_part(secret, keel(c, "vm", "swaps", relay.name))


@open_bug("a replaced secret is forgotten after two restarts, though a call in doubt has it")
def test_a_call_in_doubt_does_not_show_a_replaced_secret(c, receiver, program, tmp_path):  # noqa: F811
    secret = os.urandom(16).hex()
    relay = Relay(c, program, "--outlet", "plain", *as_option(secret, tmp_path), receiver=receiver)
    assert relay.call(relay.place(BREAK), body=f"token={secret}").verdict == (504, "in-doubt")
    relay.restart(*as_option(os.urandom(16).hex(), tmp_path))
    for release in (3, 4):
        relay.restart("--env", f"RELEASE={release}")
    assert [call["state"] for call in relay.calls()] == ["in_doubt"]
    for form in ([], ["--json"]):
        assert not shows_part(secret, keel(c, "vm", "calls", relay.name, *form))
