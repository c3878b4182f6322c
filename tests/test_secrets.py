"""A guest's secrets reach the guest, and nothing that an operator reads."""

import base64
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

from declarations import BETWEEN_REQUESTS, WORKER
from harness import BUILD, wait_for
from https_receiver import BREAK
from test_gateway import program as exposed  # noqa: F401
from test_http_outlets import Relay, c, program, receiver  # noqa: F401
from test_languages import GO, SOURCES, output
from test_owed_swaps import owed
from test_restart import REFUSED
from test_restart import keel as run_keel
from test_services import Service

TENANT = BUILD / "guests/tenant"


def test_a_secret_is_in_no_listing_log_or_record(cluster, tmp_path):
    shown = []

    def keel(*arguments, code=0):
        done = subprocess.run([BUILD / "bin/keel", "--profile", cluster.profile, *arguments], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        assert done.returncode == code, done.stdout
        shown.append(done.stdout)
        return done.stdout

    file = tmp_path / "token"
    file.write_text("first-hunter2\r\n")
    keel("vm", "create", "vault", "--program", TENANT, "--secret", f"TOKEN={file}", "--env", "PLAIN=seen",
         *WORKER)
    keel("vm", "move", "vault")
    keel("vm", "restart", "vault", "--program", TENANT)
    assert cluster.call("PUT", "/v1/vms/vault/inbox/a/1", b"get TOKEN").body == b"first-hunter2"
    keel("trace", "vault", "a", "1")
    cluster.send("vault", "say TOKEN")
    cluster.send("vault", "sum")
    assert keel("vm", "logs", "vault") == "********, then ********"

    file.write_text("second-hunter2")
    restart = ["vm", "restart", "vault", "--program", TENANT]
    assert "token ********" in keel(*restart, "--secret", f"TOKEN={file}", "--", "tell", code=3)
    keel(*restart, "--secret", "TOKEN=typed-hunter2", code=2)
    declared = tmp_path / "vms.toml"
    declared.write_text(f'[[vm]]\nname = "vault"\nprogram = "{TENANT}"\nkind = "worker"\n'
                        'secrets = {TOKEN = "token"}\n')
    assert "secrets" in keel("apply", declared, "--yes", "--watch", "0")
    assert "0 to change" in keel("apply", declared)
    assert cluster.send("vault", "get TOKEN") == "second-hunter2"
    assert json.loads(keel("--json", "vm", "show", "vault"))["program"]["secrets"] == ["TOKEN"]

    for command in (["vm", "list"], ["vm", "show", "vault"], ["vm", "logs", "vault"], ["status"], ["events"],
                    ["audit"], ["top"], ["trace", "vault", "a", "1"]):
        keel(*command)
        keel("--json", *command)
    for host in cluster.hosts:
        for route in ("report", "metrics"):
            shown.append(cluster.call("GET", f"/v1/hosts/{host}/{route}").body.decode())
    assert not [text for text in shown if "hunter2" in text]
    data = [Path(cluster.servers[host]["data"]) for host in cluster.hosts]
    for path in cluster.directory.rglob("*"):
        if path.is_file() and not any(path.is_relative_to(folder) for folder in data):
            assert b"hunter2" not in path.read_bytes(), path

    keel("vm", "restart", "vault", "--program", TENANT, "--unset-env", "TOKEN")
    assert (cluster.send("vault", "get TOKEN"), cluster.vm("vault")["program"]["secrets"]) == ("unset", [])


def test_what_an_editor_adds_is_no_part_of_a_secret_or_of_a_request(tmp_path):
    def run(secret):
        (tmp_path / "token").write_bytes(secret)
        done = subprocess.run([BUILD / "bin/keel", "run", "--program", TENANT, "--secret", "TOKEN=token"],
                              input="get TOKEN\r\n".encode("utf-8-sig"), capture_output=True, cwd=tmp_path)
        return done.returncode, done.stdout

    assert run(" to ken\r\n".encode("utf-8-sig")) == (0, b" to ken\n")
    assert [run(secret) for secret in ("token".encode("utf-16"), "\n".encode("utf-8-sig"))] == [(2, b"")] * 2


def as_option(secret, folder):
    (folder / "token").write_text(secret)
    return "--secret", f"TOKEN={folder}/token"


def shows_part(secret, done):
    return any(secret[at:at + 16] in done.stdout + done.stderr for at in range(len(secret) - 15))


def test_a_failed_restart_shows_no_part_of_a_long_secret(c, program, tmp_path):  # noqa: F811
    secret = base64.encodebytes(os.urandom(1260)).decode().strip()
    output(GO, "build", "-o", tmp_path / "babbler", SOURCES / "babbler.go")
    relay = Relay(c, program, *as_option(secret, tmp_path))
    done = run_keel(c, "vm", "restart", relay.name, "--program", tmp_path / "babbler")
    assert done.returncode == REFUSED and "before it was up" in done.stderr
    assert not shows_part(secret, done)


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
    assert not shows_part(secret, run_keel(c, "vm", "swaps", relay.name))
    for release in range(3):
        relay.restart("--reconciles", *as_option(f"replaced {release}", tmp_path))
    assert owed(c, relay.name)["swaps"] and not shows_part(secret, run_keel(c, "vm", "swaps", relay.name))


def test_a_call_in_doubt_does_not_show_a_replaced_secret(c, receiver, program, tmp_path):  # noqa: F811
    secret = os.urandom(16).hex()
    relay = Relay(c, program, "--outlet", "plain", *BETWEEN_REQUESTS, *as_option(secret, tmp_path),
                  receiver=receiver)
    assert relay.call(relay.place(BREAK), body=f"token={secret}").verdict == (504, "in-doubt")
    relay.restart(*as_option(os.urandom(16).hex(), tmp_path))
    for release in (3, 4):
        relay.restart("--env", f"RELEASE={release}")
    assert [call["state"] for call in relay.calls()] == ["in_doubt"]
    for form in ([], ["--json"]):
        assert not shows_part(secret, run_keel(c, "vm", "calls", relay.name, *form))


def test_large_replies_of_a_vm_with_many_secrets_cause_no_failover(c, exposed, tmp_path):  # noqa: F811
    secrets = []
    for number in range(1500):
        # One in 16 begins with the replies' letter, as it would if all were hexadecimal.
        (tmp_path / str(number)).write_text(os.urandom(8).hex().replace("0", "x"))
        secrets += ["--secret", f"K{number}={tmp_path}/{number}"]
    service = Service(c, exposed, "--memory", 128, *secrets)
    c.wait_until_protected(service.name)

    def fetch_a_statement(number):
        target = f"/v1/vms/{service.name}/inbox/job{number}/1?" + urlencode({"path": "/?size=1000000"})
        return c.call("PUT", target, patience=15, timeout=15)

    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(fetch_a_statement, range(8)))
    assert not c.events(kind="claimed", detail="failover")
    assert all(reply.status == 200 for reply in replies)


def test_a_trace_of_many_swaps_beside_long_secrets_causes_no_failover(c, tmp_path):  # noqa: F811
    output(GO, "build", "-o", tmp_path / "payroll", SOURCES / "payroll.go")
    service = Service(c, tmp_path / "payroll", "--memory", 128, *as_option(os.urandom(15000).hex(), tmp_path))
    service.ask(number=1, path="/?2000")
    generation = c.wait_until_protected(service.name)["generation"]
    assert run_keel(c, "trace", service.name, "east", 1).stdout.count("wage/") > 1000
    assert c.wait_until_protected(service.name)["generation"] == generation
