"""Known issues with programs that end too soon."""

from contextlib import suppress

import pytest

from harness import wait_for
from open_bugs import open_bug
from test_gateway import connect
from test_http_outlets import c  # noqa: F401
from test_languages import GO, SOURCES, output
from test_restart import keel
from test_services import Service

MB = 10**6


@pytest.fixture(scope="module")
def dawdler(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "dawdler"
    output(GO, "build", "-o", path, SOURCES / "dawdler.go")
    return path


@open_bug("bodies that a service reads after its 202 pile up, and run it out of memory", race=True)
def test_a_service_that_answers_first_gets_to_read_every_confirmed_body(c, dawdler):  # noqa: F811
    service = Service(c, dawdler, "--memory", 64, "--expose", "uploads.example")
    c.wait_until_protected(service.name)
    confirmed = 0
    with suppress(TimeoutError), connect(c) as link:
        link.timeout = 15
        for _ in range(70):
            link.request("POST", "/upload?8s", b"x" * MB, {"Host": "uploads.example"})
            answer = link.getresponse()
            answer.read()
            if answer.status != 202:
                break
            confirmed += 1
    assert confirmed and c.vm(service.name)["state"] == "running", (confirmed, c.vm(service.name)["reason"])
    wait_for(lambda: keel(c, "vm", "logs", service.name).stdout.count(f"read {MB}") == confirmed, "the reads")
