"""What a service has sent goes on when it exits, or stops waiting."""

import json

import pytest

from harness import wait_for
from test_languages import SOURCES, output
from test_services import Service
from test_waiting_work import stalled_bank


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("hasty") / "hasty"
    output("cc", "-O2", "-static", "-o", path, SOURCES / "hasty.c")
    return path


def test_a_clean_exit_ends_a_response(shared_cluster, program):
    assert Service(shared_cluster, program).ask(path="/exit/0").body == b"done"


@pytest.mark.parametrize("path", ["/exit/1", "/silent"])
def test_any_other_exit_abandons_the_request(shared_cluster, program, path):
    assert json.loads(Service(shared_cluster, program).put(path=path).body)["error"] == "abandoned"


def test_swaps_that_wait_for_room_are_made_once_although_their_callers_leave(shared_cluster, program):
    service = Service(shared_cluster, program)
    with stalled_bank(shared_cluster):
        service.ask(path="/swaps/1500")
    wait_for(lambda: sum(entry["kind"] == "applied" for entry in shared_cluster.audit()) == 1500, "swaps")
    assert service.swaps_issued() == 1500
