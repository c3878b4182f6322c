"""A guest's secrets reach the guest, and nothing that an operator reads."""

import json
import subprocess
from pathlib import Path

from harness import BUILD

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
    keel("vm", "create", "vault", "--program", TENANT, "--secret", f"TOKEN={file}", "--env", "PLAIN=seen")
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
    declared.write_text(f'[[vm]]\nname = "vault"\nprogram = "{TENANT}"\nsecrets = {{TOKEN = "token"}}\n')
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
