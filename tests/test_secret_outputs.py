"""A program puts its secret wherever it can, and no output of Keel's has any part of it."""

import base64
import json
import os
import re
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import quote, urlencode

import yaml

from backup_store import await_backups
from harness import wait_for
from harness.api import Api, tls_context
from https_receiver import BREAK, TOKEN, Gate, Receiver, response
from test_api import DOCS
from test_http_outlets import Relay, program  # noqa: F401
from test_restart import keel
from test_revocation import issue

# These give the guest's own memory or files, which security.md says have its secrets. Only operators
# get them, and their headers are searched too.
WHOLE_STATE = {"/v1/hosts/{host}/replicas/{vm}/export", "/v1/vms/{vm}/file", "/v1/vms/{vm}/archive"}
# They have nothing to say of a sound cluster without sites, so only their errors are searched.
REFUSED_ROUTES = {"/v1/vms/{vm}/recover", "/v1/vms/{vm}/discard", "/v1/hosts/{host}/lost",
                  "/v1/sites/{site}/lost", "/v1/vms/{vm}/trace", "/v1/vms/{vm}/tunnel"}
PAGE = ["/", "/page.css", "/page.js"]
QUERIES = ["/v1/vms?brief=true", "/v1/vms/{vm}?salt=1", "/v1/vms/{vm}/console?after=start"]

READING = ["status", "top", "events", "audit --all", "trace {vm} {client} {number}", "cert revoked",
           "host list", "host ok-to-stop {host}", "site list", "replica show {vm}", "vm list", "vm show {vm}",
           "vm logs {vm}", "vm requests {vm}", "vm clients {vm}", "vm swaps {vm}", "vm calls {vm}",
           "vm hostnames", "backup list {vm} --history {store}", "backup verify {vm} {store}",
           "vm accept copy", "vm connections {vm}", "network show"]
NOT_READING = {
    "": "init dev run apply lease-store doctor bench check connect",
    "network": "set",
    "cert": "issue revoke",
    "vm": "create stop start restart grow delete cp send abandon assign forget move label set expose "
          "unexpose export core import recover",
    "backup": "init keygen restore export prune base",
    "host": "cordon uncordon drain lost raise-level remove",
    "site": "lost",
    "replica": "stale-write discard"}

# Commands that change the VM, and may quote its swaps and calls as they refuse.
CHANGING = ["vm delete {vm}", "vm restart {vm} --program {program} --finish-within 1",
            "vm forget {vm} west", "vm start copy",
            "vm label {vm} a=b", "vm set {vm} --concurrency 65", "vm grow {vm} --memory 160",
            "vm calls {vm} --resolve {call} --as not-sent --without-proof", "vm recover {vm}", "vm move {vm}",
            "vm accept copy --replace", "vm delete copy", "host cordon h1", "host uncordon h1",
            "replica stale-write {vm}", "vm stop {vm}", "vm start {vm}"]
# The routes that change something get these values for the parameters that they have.
VALUES = {"owner": "client:other", "client": "west", "memory_mib": 192, "as": "sent", "acknowledge": 1,
          "path": "/new", "generation": 1, "plan": 1, "site": "none", "hostname": "a.example", "as_of": 1,
          "concurrency": 66, "revision": 1, "holder": "client:nobody", "finish_within_ms": 500}


def parts_of(secret):
    """Any 12 of its characters in a row, as they are and in each encoding that Keel uses."""
    parts = [secret[at:at + 12] for at in range(len(secret) - 11)]
    forms = (str, lambda part: json.dumps(part)[1:-1], lambda part: quote(part, safe=""),
             lambda part: base64.b64encode(part.encode()).decode(), lambda part: part.encode().hex())
    return re.compile("|".join(re.escape(form(part)) for part in parts for form in forms))


def subcommands(c, group):
    listing = keel(c, *group.split(), "--help").stdout.partition("Subcommands:")[2]
    return set(re.findall(r"^  (\S+)", listing, re.MULTILINE))


def spread(relay, secret, gate):
    """Into the replies, and into swaps and calls that are read, owed, open and in doubt."""
    def leave(target, body, head=""):
        text = f"POST {target} HTTP/1.1\r\n{head}Content-Length: {len(body)}\r\n\r\n{body}"
        relay.ask(json.dumps({"raw": True, "body": text}).encode())

    for before in ("", "x" * 220):  # The owed list cuts the second within the secret.
        number = next(relay.cluster.numbers)
        leave("/swaps", urlencode({"number": number, "key": f"{number}/{secret}", "value": before + secret}))
        for step in (response(201, f"{secret} {TOKEN}".encode()), BREAK, gate):
            path = f"/{next(relay.cluster.numbers)}{before}?{secret}"
            relay.receiver.scripts["/v1" + path] = [step]
            key = f"{next(relay.cluster.numbers)}{secret}"
            if isinstance(step, bytes) and step != BREAK:
                assert relay.call("/plain" + path, body=before + secret, key=key).body.startswith(secret)
            else:
                leave("/swaps/plain" + path, before + secret, f"Idempotency-Key: {key}\r\n")
            wait_for(lambda: relay.receiver.arrivals["/v1" + path], "the call to arrive")


def changing_calls(api, names):
    """Those that delete come last."""
    values, calls = VALUES | {"resolve": names["call"]}, []
    for path, item in api["paths"].items():
        for method in item.keys() & {"put", "post", "delete"}:
            known = [api["components"]["parameters"][one["$ref"].split("/")[-1]] if "$ref" in one else one
                     for one in item.get("parameters", []) + item[method].get("parameters", [])]
            query = urlencode({one["name"]: values[one["name"]] for one in known
                               if one["in"] == "query" and one["name"] in values})
            calls += [(method.upper(), f"{path.format(**names | {'vm': vm})}?{query}".rstrip("?"))
                      for vm in (names["vm"], "copy")]
    return sorted(dict.fromkeys(calls), key=lambda call: call[0] == "DELETE")


def text_of(got):
    return f"{got.headers}\n{got.body.decode('latin-1')}"


def test_no_output_has_any_part_of_a_secret(start_cluster, program, tmp_path):  # noqa: F811
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    secret = "+/=".join(os.urandom(4).hex() for _ in range(5))
    (tmp_path / "token").write_text(secret)
    (tmp_path / "receiver").mkdir()
    with Receiver(c, tmp_path / "receiver") as receiver:
        relay = Relay(c, program, "--outlet", "default", "--outlet", "plain", "--restart", "always",
                      "--reconciles", "--secret", f"TOKEN={tmp_path}/token", receiver=receiver.add_outlets())
        spread(relay, secret, gate := Gate())
        relay.put(b'{"exit": 3}')
        c.wait_for_vm(relay.name, lambda vm: vm["program"]["restarts"] and vm["state"] == "running")
        spread(relay, secret, gate)
        relay.put(json.dumps({"method": secret}).encode())  # It logs that this is no method.
        echo = {"method": "GET", "path": relay.place(response(200, secret.encode())).path}
        relay.ask(json.dumps(echo).encode(), number=(number := next(c.numbers)), path=f"/?{secret}")
        stuck = {"method": "GET", "path": relay.place(gate).path, "headers": {"X-Token": secret}}

        def has_a_request_open():
            with suppress(TimeoutError):
                c.call("PUT", f"/v1/vms/{relay.name}/inbox/west/1?" + urlencode({"path": f"/{secret}"}),
                       json.dumps(stuck).encode(), patience=0.3, timeout=0)
            return c.get(f"/v1/vms/{relay.name}/requests")["requests"]
        wait_for(has_a_request_open, "a request to be open")
        c.keel("vm", "export", relay.name, tmp_path / "export")
        spread(relay, secret, gate)
        await_backups(c, relay.name)
        done = keel(c, "vm", "import", "copy", tmp_path / "export")
        shown = {"vm import": done.stdout + done.stderr}

        names = {"vm": relay.name, "client": "east", "number": number, "site": "none", "host": "h1",
                 "store": f"--store {c.directory}/backups --key {c.directory}/backup.key"}
        names["call"] = next(call["id"] for call in relay.calls() if call["state"] == "in_doubt")
        names["program"] = program
        folder = issue(c, "watcher", viewer=True)
        viewer = SimpleNamespace(profile=folder / c.profile.name, tls=tls_context(folder))

        def run(who, command):
            done = keel(who, *command.format(**names).split())
            shown[command if who is c else ("viewer", command)] = done.stdout + done.stderr
            return done

        def ask(who, host, method, target):
            with closing(Api([c.servers[host]["address"]], who.tls, 60)) as api:
                got = api.once(method, target, b"")
            shown[who is c, host, method, target] = text_of(got)
            return got

        for command in READING + [f"--json {command}" for command in READING]:
            assert (done := run(c, command)).returncode in (0, 3), (command, done)
            assert (done := run(viewer, command)).returncode != 2, (command, done)
        api = yaml.safe_load((DOCS / "openapi.yaml").read_text())
        routes = [path for path, item in api["paths"].items() if "get" in item]
        for host in c.hosts:
            file = wait_for(lambda: c.get(f"/v1/hosts/{host}/audit")["files"], "the trail")[0]["name"]
            for route in routes + PAGE + QUERIES:
                target = route.format(**names | {"host": host, "file": file})
                got, viewed = c.call("GET", target, via=[host], patience=30), ask(viewer, host, "GET", target)
                if route in WHOLE_STATE:
                    assert viewed.status == 403, route
                    shown[host, route] = str(got.headers) if got.status == 200 else text_of(got)
                else:
                    assert got.status == 200 or route in REFUSED_ROUTES, (route, got.body)
                    shown[host, route] = text_of(got)
        assert relay.name in shown["viewer", "vm list"] and relay.name in shown[False, "h1", "GET", "/v1/vms"]
        for command in CHANGING + [f"--json {command}" for command in CHANGING]:
            for who in (viewer, c):
                assert (done := run(who, command)).returncode != 2, (command, done)
        names["call"] = next(call["id"] for call in relay.calls() if call["state"] == "in_doubt")
        for method, target in changing_calls(api, names):
            assert ask(viewer, "h1", method, target).status == 403, target
            ask(c, "h1", method, target)
        for command in ("events --json", "audit --all --json", "vm list --json"):  # They tell of the changes.
            assert run(c, command).returncode == 0
        gate.open()

    stores = [Path(server["data"]) for server in c.servers.values()]
    for path in c.directory.rglob("*.log"):
        if not any(path.is_relative_to(folder) for folder in stores):
            shown[path] = path.read_text("latin-1")
    assert sum(isinstance(where, Path) for where in shown) >= len(c.hosts)
    for command in ("vm logs {vm}", "vm swaps {vm}", "vm calls {vm}", "trace {vm} {client} {number}"):
        assert "********" in shown[f"--json {command}"], f"the secret never came near {command}"
    for planted in map(parts_of, (secret, TOKEN)):
        assert not {where: found[0] for where, text in shown.items() if (found := planted.search(text))}

    for group, others in NOT_READING.items():
        for name in subcommands(c, group) - set(others.split()):
            assert any(f"{command} ".startswith(f"{group} {name} ".lstrip()) for command in READING), name
