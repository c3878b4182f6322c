"""What a service's requests and swaps come to when its processes fork, fail or call exec."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from test_files import console
from test_gateway import ask
from test_languages import SOURCES, output
from test_processes import add_gunicorn, keys_at_bank
from test_services import Service

TRANSFER = """
import time
def application(environment, start):
    print("debited", flush=True)
    for _ in range(60):
        time.sleep(0.05)
    start("200 OK", [])
    return [b"credited"]
def hang(environment, start):
    print("hanging", flush=True)
    time.sleep(3600)
"""


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("workers") / "root"
    add_gunicorn(folder)
    (folder / "workers.py").write_text((SOURCES / "workers.py").read_text())
    (folder / "transfer.py").write_text(TRANSFER)
    return folder


def workers(cluster, root, kind, *options):
    return Service(cluster, "/usr/bin/python3", "--root", root, "--memory", 128, *options, "--",
                   "/workers.py", kind)


def test_a_number_from_before_exec_does_not_pass_for_a_new_swap(cluster, root):
    service = workers(cluster, root, "Threading")
    forms = b"key=alice&value=100", b"key=alice&expected=100&value=90", b"key=alice&expected=90&value=100"
    assert [service.json(form, path="/swap") for form in forms] == [200] * 3
    service.ask(b"x", path="/statement/exec")
    assert [service.json(forms[1], path="/swap") for _ in range(4)] == [422, 422, 422, 200]
    assert keys_at_bank(cluster) == ["alice"] * 4


@pytest.mark.parametrize("kind, last", [("Forking", "master"), ("Threading", "exec")])
def test_half_a_response_does_not_pass_for_a_whole_one(cluster, root, kind, last):
    service = workers(cluster, root, kind)
    of_workers = {"success": 200, "failure": 502, "crash": 502} if kind == "Forking" else {}
    wanted = {"close": 200, **of_workers, last: 502}
    replies = {ending: service.put(b"x", path=f"/statement/{ending}") for ending in wanted}
    whole = {ending for ending, reply in replies.items() if reply.body.startswith(b"HTTP/1.1 200")}
    assert whole == {ending for ending in wanted if wanted[ending] == 200}
    for ending in wanted.keys() - whole:
        assert (b"abandoned" if ending == "master" else b"no-response") in replies[ending].body


def test_a_server_does_not_complete_the_response_of_a_script_that_crashed(cluster, root):
    assert b"no-response" in workers(cluster, root, "Threading").put(b"x", path="/script").body


def test_a_server_does_not_complete_the_response_of_a_script_that_it_has_just_killed(cluster, root):
    service = workers(cluster, root, "Threading")
    assert all(b"no-response" in service.put(b"x", path="/overrun").body for _ in range(3))


def test_a_service_that_answers_first_still_gets_its_whole_request(cluster, root):
    service = workers(cluster, root, "Threading", "--expose", "shop.example")
    assert ask(cluster, "shop.example", "/early", b"x" * 1000000).status == 200
    wait_for(lambda: " bytes" in console(cluster, service.name), "the body's end")
    assert "read 1000000 bytes" in console(cluster, service.name)


def test_a_childs_limit_on_descriptors_keeps_no_request_out(cluster, root):
    service = workers(cluster, root, "Threading")
    service.ask(b"x", path="/sandbox")
    wait_for(lambda: "sandboxed" in console(cluster, service.name), "the child's new limit")
    for _ in range(4):
        assert service.ask(b"x", path="/statement/close").body == b"some rows"


def test_a_service_may_listen_on_any_loopback_address(cluster, root):
    service = workers(cluster, root, "Threading", "--env", "ADDRESS=127.0.1.1")
    assert service.ask(b"x", path="/statement/close").body == b"some rows"


def test_the_first_process_keeps_its_range_however_many_others_have_swapped(cluster, tmp_path):
    (tmp_path / "root").mkdir()
    output("cc", "-O2", "-static", "-o", tmp_path / "root/brood", SOURCES / "brood.c")
    cluster.keel("vm", "create", "vm", "--root", tmp_path / "root", "--memory", 16, "--http", 8080,
                 "--program", "/brood", "--", 40000)
    wait_for(lambda: "made" in console(cluster, "vm"), "the last child", 300)
    assert "made 40000, then 200" in console(cluster, "vm")


def test_a_stop_does_not_make_a_supervisor_kill_its_worker(cluster, root):
    service = Service(cluster, "/usr/bin/gunicorn", "--root", root, "--memory", 256, "--",
                      "--bind", ":8080", "--timeout", 10, "transfer")
    with ThreadPoolExecutor() as pool:
        pool.submit(service.put, number=1)
        wait_for(lambda: "debited" in console(cluster, service.name), "the debit")
        cluster.keel("vm", "stop", service.name)
        time.sleep(11)
        cluster.keel("vm", "start", service.name)
    assert service.ask(number=1).body == b"credited"


def test_a_supervisor_still_kills_a_worker_that_hangs_across_a_stop(cluster, root):
    service = Service(cluster, "/usr/bin/gunicorn", "--root", root, "--memory", 256, "--",
                      "--bind", ":8080", "--timeout", 5, "--preload", "transfer:hang")
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(service.ask)
        wait_for(lambda: "hanging" in console(cluster, service.name), "the request")
        cluster.keel("vm", "stop", service.name)
        time.sleep(2)
        cluster.keel("vm", "start", service.name)
    assert answer.result().status != 200 and "WORKER TIMEOUT" in console(cluster, service.name)
