"""Programs that read their input late, or take memory between calls, neither stop nor die."""

from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import pytest

from harness import wait_for
from https_receiver import Gate, reconfigure, response
from test_files import console
from test_http_outlets import c, receiver  # noqa: F401
from test_languages import GO, SOURCES, output
from test_open_services import reply_to
from test_restart import keel
from test_services import NAMES, Service

MB = 10**6


@pytest.fixture(scope="module")
def clerk(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "clerk"
    output(GO, "build", "-o", path, SOURCES / "storekeeper.go")
    return path


def seen(c, vm):  # noqa: F811
    return {name: value for name, value in c.vm(vm).items()
            if name in ("state", "reason", "open_calls", "open_requests", "queued_requests")}


def test_responses_to_large_calls_may_be_read_late(c, receiver, clerk):  # noqa: F811
    service = Service(c, clerk, "--memory", 64, "--outlet", "plain", "--outlet", "keyed")
    receiver.scripts["/v1/files"] = [response(200, bytes(MB))] * 24
    reply = reply_to(c, service.name, "batch/1", path=f"/batch?n=24&size={MB}&path=/plain/files", timeout=30)
    state = len(receiver.arrivals["/v1/files"]), seen(c, service.name)
    keel(c, "vm", "delete", service.name, "--accept-loss")
    assert reply and reply.body.endswith(b"%d" % (24 * MB)), state


def test_uploads_that_wait_at_a_silent_outlet_hold_up_none_at_another(c, receiver, clerk):  # noqa: F811
    service, gate = Service(c, clerk, "--memory", 256, "--outlet", "plain", "--outlet", "keyed"), Gate()
    receiver.scripts["/v1/archive"] = [gate] * 90
    with ThreadPoolExecutor() as pool:
        uploads = pool.submit(reply_to, c, service.name, "uploads/1", timeout=120,
                              path=f"/batch?n=90&size={MB}&path=/plain/archive")
        try:
            wait_for(lambda: len(receiver.arrivals["/v1/archive"]) >= 4, "the outlet to fill")
            for number in range(1, 31):  # Meanwhile the other uploads take all that the kernel allows them.
                reply = reply_to(c, service.name, f"pay/{number}", timeout=20,
                                 path="/batch?n=1&size=50000&path=/keyed/batch")
                assert reply and reply.status == 200
        finally:
            gate.open()
        assert uploads.result().status == 200
    assert len(receiver.arrivals["/v1/archive"]) == 90


def test_a_call_back_passes_bodies_that_are_read_after_it(c, clerk):  # noqa: F811
    store, *fronts = vms = [next(NAMES) for _ in range(2)]
    reconfigure(c, "".join(f'[outlets.{vm}]\nkind = "vm"\nvm = "{vm}"\n' for vm in vms))
    c.keel("vm", "create", store, *(f"--outlet={vm}" for vm in fronts), program=clerk, http=8080, memory=32)
    for front in fronts:
        c.keel("vm", "create", front, program=clerk, http=8080, memory=128, outlet=store)

    def send_files(front):
        """The store asks the front whether it may take a file, and the front looks that up at the store."""
        question = f"/{front}/check?" + urlencode({"path": f"/{store}/slow"})
        upload = f"/{store}/check?" + urlencode({"path": question})
        batch = "/batch?" + urlencode({"n": 8, "size": MB, "path": upload})
        return all((reply := reply_to(c, front, f"batch/{number}", path=batch, timeout=45))
                   and reply.body.endswith(b"\n8") for number in range(1, 4))
    with ThreadPoolExecutor() as pool:
        assert all(list(pool.map(send_files, fronts))), str(seen(c, store))


def test_a_service_that_asks_its_caller_keeps_within_its_memory(c, clerk):  # noqa: F811
    reconfigure(c, "".join(f'[outlets.{vm}]\nkind = "vm"\nvm = "{vm}"\n' for vm in ("front", "store")))
    c.keel("vm", "create", "front", program=clerk, http=8080, memory=128, outlet="store")
    c.keel("vm", "create", "store", program=clerk, http=8080, memory=64, concurrency=2, outlet="front")
    report = "/store/report?" + urlencode({"path": "/front/slow", "size": 8 << 20})
    reply = reply_to(c, "front", "batch/1", path="/batch?" + urlencode({"n": 12, "path": report}), timeout=60)
    assert c.vm("store")["state"] == "running", (
        c.vm("store")["reason"], console(c, "store")[:300], c.vm("front")["calls_in_doubt"])
    assert reply and reply.body.endswith(b"\n12")
