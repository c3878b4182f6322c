"""The HTTP API, as docs/guide/http-api.md describes it."""

import io
import json
import re
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

import jsonschema
import pytest
import yaml

from harness import BUILD, keel
from harness.api import Api, tls_context

DOCS = Path(__file__).parents[1] / "docs"
SETTLE = (BUILD / "guests/settle").read_bytes()


def ask(cluster, method, target, body=b"", via="h1"):
    """One attempt, on one host."""
    with closing(cluster.api([via], patience=30)) as api:
        return api.once(method, target, body)


def refusal(response):
    return response.status, json.loads(response.body)["error"]


@pytest.fixture
def teller(steady_cluster):
    steady_cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    return steady_cluster


def test_a_request_sent_to_every_host_runs_once_and_names_the_primary(teller):
    with ThreadPoolExecutor() as pool:
        answers = list(pool.map(
            lambda host: ask(teller, "PUT", "/v1/vms/teller/inbox/a/1", b"settle k v", host), teller.hosts))
    assert len({(answer.status, answer.body) for answer in answers}) == 1
    assert answers[0].body.startswith(b"settled")
    assert {answer.headers["Keel-Primary"] for answer in answers} == {"h1"}
    assert {answer.headers["Keel-Primary-Address"] for answer in answers} == {teller.servers["h1"]["address"]}


def test_a_number_is_bound_to_its_body_until_the_client_is_forgotten(teller):
    assert ask(teller, "PUT", "/v1/vms/teller/inbox/b/1", b"count").status == 200
    assert refusal(ask(teller, "PUT", "/v1/vms/teller/inbox/b/1", b"settle b v")) == (409, "conflict")
    assert ask(teller, "DELETE", "/v1/vms/teller/inbox/b", via="h4").status == 200
    too_old = ask(teller, "PUT", "/v1/vms/teller/inbox/b/1", b"count")
    assert refusal(too_old) == (410, "too_old") and b"It may have" in too_old.body
    assert ask(teller, "PUT", "/v1/vms/teller/inbox/b/2", b"settle b v").body.startswith(b"settled")


def test_the_largest_request_and_number_are_taken(teller):
    target = f"/v1/vms/teller/inbox/c/{2**64 - 1}"
    assert ask(teller, "PUT", target, b"count".ljust(65536), via="h4").body.startswith(b"settled")


@pytest.mark.parametrize("method, target, body, expected", [
    ("PUT", "/v1/vms/nobody/inbox/d/1", b"", (404, "not_found")),
    ("PUT", "/v1/vms/teller/inbox/d/0", b"", (400, "invalid")),
    ("PUT", "/v1/vms/teller/inbox/d/-1", b"", (400, "invalid")),
    ("PUT", "/v1/vms/teller/inbox/d/1x", b"", (400, "invalid")),
    ("PUT", f"/v1/vms/teller/inbox/d/{2**64}", b"", (400, "invalid")),
    ("PUT", "/v1/vms/teller/inbox/d%2Fe/1", b"", (400, "invalid")),
    ("PUT", "/v1/vms/teller/inbox/d/1", bytes(65537), (413, "too_large")),
    ("GET", "/v1/vms/teller/inbox/d/1", b"", (400, "invalid")),
    ("GET", "/v1/vms/" + "n" * 64, b"", (400, "invalid")),
    ("GET", "/v1/vms/nobody/console", b"", (404, "not_found")),
    ("GET", "/v1/vms?%FF=1", b"", (400, "invalid")),
    ("GET", "/v2/vms", b"", (404, "not_found")),
    ("GET", "/v1/hosts/nowhere/report", b"", (404, "not_found")),
    ("GET", "/v1/hosts/h4/replicas/teller", b"", (404, "not_found")),
    ("GET", "/v1/hosts/-/events?after=x", b"", (400, "invalid")),
    ("POST", "/v1/hosts/nowhere/cordon", b"", (404, "not_found")),
    ("POST", "/v1/vms/teller/move?to=nowhere", b"", (404, "not_found")),
    ("DELETE", "/v1/vms/teller?id=0123456789abcdef", b"", (409, "conflict")),
    ("PUT", "/v1/vms/new", SETTLE, (400, "invalid")),
    ("PUT", "/v1/vms/new?memory_mib=7", SETTLE, (400, "invalid")),
    ("PUT", "/v1/vms/new?memory_mib=65537", SETTLE, (413, "too_large")),
    ("PUT", "/v1/vms/new?memory_mib=16&disk_mib=262145", SETTLE, (413, "too_large")),
    ("PUT", "/v1/vms/new?memory_mib=16&disc_mib=1", SETTLE, (400, "invalid")),
    ("PUT", "/v1/vms/new?memory_mib=16&args=%5B1%5D", SETTLE, (400, "invalid")),
    ("PUT", "/v1/vms/new?memory_mib=16&hosts=h1,h2", SETTLE, (400, "invalid")),
    ("PUT", "/v1/vms/new?memory_mib=16&hosts=h1,h2,h2", SETTLE, (409, "conflict")),
    ("PUT", "/v1/vms/new?memory_mib=16&hosts=h1,h2,h9", SETTLE, (404, "not_found")),
    ("PUT", "/v1/vms/new?memory_mib=16", bytes(64 * 2**20 + 1), (413, "too_large")),
], ids=lambda value: len(value) if isinstance(value, bytes) else None)
def test_a_bad_request_is_refused_and_harms_nothing(teller, method, target, body, expected):
    assert refusal(ask(teller, method, target, body)) == expected
    assert teller.vm("teller")["state"] == "running"
    assert ask(teller, "GET", "/v1/vms/new").status == 404


def test_a_create_sent_to_every_host_at_once_makes_one_vm(steady_cluster):
    target = "/v1/vms/twin?memory_mib=16&request=r1"
    with ThreadPoolExecutor() as pool:
        answers = list(pool.map(lambda host: ask(steady_cluster, "PUT", target, SETTLE, host),
                                steady_cluster.hosts))
    assert sorted(answer.status for answer in answers) == [200, 200, 200, 201]
    assert {json.loads(answer.body)["id"] for answer in answers} == {
        steady_cluster.wait_until_protected("twin")["id"]}
    for other in (target.replace("r1", "r2"), target.replace("16", "32"), target + "&args=%5B%22x%22%5D"):
        assert refusal(ask(steady_cluster, "PUT", other, SETTLE)) == (409, "conflict")


def documented_routes():
    paths = yaml.safe_load((DOCS / "openapi.yaml").read_text())["paths"]
    return [(method.upper(), path) for path, item in paths.items()
            for method in item if method != "parameters"]


def test_a_client_may_use_its_inbox_and_the_health_checks_and_nothing_else(teller):
    keel("cert", "issue", "branch", vm="teller", dir=teller.directory)
    allowed = set()
    with closing(Api([teller.servers["h1"]["address"]],
                     tls_context(teller.directory / "clients/branch"), 30)) as api:
        for method, pattern in documented_routes():
            target = pattern.format(vm="teller", client="e", number=1, host="h1", file="f", site="s1")
            status = api.once(method, target).status
            assert status in ((400,) if pattern.endswith("/tunnel") else (200, 403)), pattern  # No upgrade.
            allowed |= {pattern} if status == 200 else set()
        assert api.once("PUT", "/v1/vms/teller2/inbox/e/1").status == 403
    assert allowed == {"/v1/vms/{vm}/inbox/{client}/{number}", "/v1/vms/{vm}/id", "/healthz", "/readyz"}


def closed(schema):
    """Makes a field that the description lacks an error."""
    if not isinstance(schema, dict):
        return schema
    strict = {"additionalProperties": False} if "properties" in schema else {}
    return strict | {key: closed(value) for key, value in schema.items()}


def root_with(program):
    with tarfile.open(fileobj=(tar := io.BytesIO()), mode="w") as archive:
        archive.add(program, "app")
    return tar.getvalue()


OWN_CALLS = {
    "declareSiteLoss": ("/v1/sites/s1/lost?as_of=1", b""),
    "createVmWithRoot": ("/v1/vms/rooted/root?memory_mib=16&disk_mib=8&program=/app&hosts=h1,h2,h3",
                         root_with(BUILD / "guests/settle")),
    "compareFiles": ("/v1/vms/rooted/files", b""),
    "writeFile": ("/v1/vms/rooted/file?path=/a", b"text"),
    "readFile": ("/v1/vms/rooted/file?path=/a", b""),
    "writeArchive": ("/v1/vms/rooted/archive?path=/b", root_with(BUILD / "guests/settle")),
    "readArchive": ("/v1/vms/rooted/archive?path=/b", b""),
    "assignClient": ("/v1/vms/teller/inbox/a?owner=client:branch", b""),
    "setConcurrency": ("/v1/vms/teller/concurrency?concurrency=4", b""),
    "replaceRollouts": ("/v1/rollouts?as_of=0", b'{"last_revision": 0, "rollouts": []}'),
    "setPrefix": ("/v1/network?prefix=10.40.0.0/20", b""),
    "checkRoom": ("/v1/room", b'[{"count": 2, "memory_mib": 16}]'),
    "traceKey": ("/v1/vms/teller/trace?key=a", b""),
    "markVm": ("/v1/vms/teller/rollout?revision=1", b""),
    "exposeVm": ("/v1/vms/teller/expose?hostname=teller.example", b"{}"),
    "unexposeVm": ("/v1/vms/teller/unexpose?hostname=teller.example", b""),
    "beginImport": ("/v1/vms/copy/import?memory_mib=8&generation=1&hosts=h1,h2,h3", b""),
    "importPart": ("/v1/vms/copy/import/1", b""),
    "endImport": ("/v1/vms/copy/import", b'{"parts": 1, "state": ""}'),
    "acceptImport": ("/v1/vms/copy/accept", b""),
    "replaceBase": ("/v1/vms/teller/backup?replace_base=1", b""),
    "revoke": ("/v1/revocations?holder=client:gone", b""),
    "abandonRequests": ("/v1/vms/teller/abandon?client=a", b""),
    "acknowledgeSwaps": ("/v1/vms/teller/swaps?acknowledge=0", b""),
    "resolveCall": ("/v1/vms/teller/calls?resolve=1.1&as=sent", b""),
    "declareLoss": ("/v1/hosts/h4/lost?as_of=1", b""),
    "planDiscard": (f"/v1/vms/teller/discard?id={1:016x}", b""),
    "discardReplicas": (f"/v1/vms/teller/discard?id={1:016x}", b""),
    "recoverVm": ("/v1/vms/teller/recover?generation=1&plan=1", b""),
}


def test_every_route_answers_as_the_openapi_description_says(cluster):
    api = closed(yaml.safe_load((DOCS / "openapi.yaml").read_text()))
    operations = {(method.upper(), path): operation for path, item in api["paths"].items()
                  for method, operation in item.items() if method != "parameters"}
    in_the_guide = re.findall(r"`(GET|PUT|POST|DELETE) (/[^`?]*)", (DOCS / "guide/http-api.md").read_text())
    assert in_the_guide and set(in_the_guide) <= set(operations)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"], safe_to_end="between-requests")
    cluster.keel("vm", "grow", "teller", key_room=8)
    for last in (("POST", "/v1/vms/{vm}/import"), ("POST", "/v1/vms/{vm}/accept"), ("DELETE", "/v1/vms/{vm}"),
                 ("DELETE", "/v1/hosts/{host}")):
        operations[last] = operations.pop(last)
    for (method, path), operation in operations.items():
        target = path.format(vm="teller", client="a", number=1, file="f", site="s1",
                             host="h1" if "replicas" in path else "h4")
        if operation["operationId"] == "createVm":
            target = "/v1/vms/new?memory_mib=8&hosts=h1,h2,h3"
        body = SETTLE if operation["operationId"] in ("createVm", "restartVm") else b""
        target, body = OWN_CALLS.get(operation["operationId"], (target, body))
        response = cluster.call(method, target, body, via=["h1"], patience=30)
        described = operation["responses"][str(response.status)]
        if "$ref" in described:
            described = api["components"]["responses"][described["$ref"].split("/")[-1]]
        content = described["content"][response.headers.get_content_type()]
        assert all(name in response.headers for name in described.get("headers", {}))
        if "schema" in content:
            schema = content["schema"] | {"components": api["components"]}
            jsonschema.validate(json.loads(response.body), schema)


def test_another_site_cannot_use_a_browsers_certificate(teller):
    with closing(HTTPSConnection(teller.servers["h1"]["address"], context=teller.tls, timeout=30)) as browser:
        browser.request("POST", "/v1/vms/teller/stop", headers={"Origin": "https://example.com"})
        assert browser.getresponse().status == 403
    assert teller.vm("teller")["goal"]["run"]


def test_only_hosts_may_ask_for_a_placement(steady_cluster):
    assert refusal(ask(steady_cluster, "POST", "/v1/placements/x")) == (403, "forbidden")


def test_events_can_be_followed_through_another_host(teller):
    first = ask(teller, "GET", "/v1/hosts/h2/events")
    assert "promised" in {json.loads(line)["kind"] for line in first.body.splitlines()}
    teller.create_vm("later", hosts=["h2", "h3", "h4"])
    rest = ask(teller, "GET", f"/v1/hosts/h2/events?after={first.headers['Keel-Cursor']}&wait_ms=5000")
    events = [json.loads(line) for line in (first.body + rest.body).splitlines()]
    assert [event["seq"] for event in events] == list(range(1, len(events) + 1))
    assert "later" in {event["vm"] for event in events}


def test_every_documented_metric_is_served_and_costs_are_counted(teller):
    teller.send("teller", "count", via=["h1"])
    ask(teller, "PUT", "/v1/vms/nobody/inbox/f/1")
    text = ask(teller, "GET", "/metrics").body.decode()
    documented = set(re.findall(r"`(keel_\w+)", (DOCS / "operations/monitoring.md").read_text()))
    alerted = set(re.findall(r"\b(keel_\w+?)(?:_bucket)?\b", (DOCS / "alerts.yml").read_text()))
    assert alerted <= documented == set(re.findall(r"# TYPE (\w+)", text))
    values = {name: float(value) for name, value in re.findall(r"^(keel\S+) (\S+)$", text, re.M)}
    for name in ('keel_cpu_seconds_total{of="guests"}', 'keel_memory_bytes{of="guests"}', "keel_ready",
                 'keel_network_bytes_total{direction="sent"}', 'keel_lease_requests_total{about="vm"}',
                 "keel_commit_seconds_count", "keel_inbox_seconds_count", 'keel_vms{state="running"}'):
        assert values[name] > 0, name
