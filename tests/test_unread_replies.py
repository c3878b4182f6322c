"""Replies of a service that their senders have yet to read."""

from contextlib import ExitStack, suppress

from harness import wait_for
from test_gateway import Web, connect, program, read  # noqa: F401
from test_services import Service

MB = 10**6


def test_an_unread_reply_outlasts_large_replies_to_another_name(steady_cluster, program):  # noqa: F811
    service = Service(steady_cluster, program, "--memory", 128)
    target = f"/v1/vms/{service.name}/inbox/rent/1?path=/%3Fhold%26tag%3Drent"

    def is_held():
        with suppress(TimeoutError):
            steady_cluster.call("PUT", target, patience=0.3, timeout=0)
        return "rent" in service.json(path="/runs")

    def some_are_dropped():
        return any(each["floor"] for each in steady_cluster.keel("vm", "clients", service.name)["clients"])

    wait_for(is_held, "the program to take the request")
    service.ask(path="/release?tag=rent")
    for _ in range(30):
        service.ask(path=f"/?size={MB}")
    wait_for(some_are_dropped, "old replies to be dropped")
    assert steady_cluster.call("PUT", target).status == 200
    assert service.json(path="/runs")["rent"] == 1


def test_a_paused_gateway_holds_nobody_up_and_gets_its_responses_later(cluster, program):  # noqa: F811
    web = Web(cluster, program, "--hosts", "h1,h2,h3", "--concurrency", 64)
    with ExitStack() as stack:
        lines = [stack.enter_context(connect(cluster, "h4")) for _ in range(30)]
        for line in lines:
            line.request("POST", f"/?tag=rent&hold&size={MB}", None, {"Host": web.hostname})
        wait_for(lambda: web.runs() == {"rent": 30}, "the requests to run")
        cluster.dev("pause", "h4")
        web.ask("/release?tag=rent")
        cluster.wait_for_vm(web.name, lambda vm: vm["open_requests"] == 0, via=["h1"])
        assert {web.ask(f"/?size={MB}").status for _ in range(20)} == {200}
        cluster.wait_until_protected(web.name, via=["h1"])
        cluster.dev("kill", "h1")
        web.runs(via="h2")
        cluster.dev("heal")
        assert [len(read(line.getresponse()).body) for line in lines] == [MB] * 30
    assert web.runs(via="h2")["rent"] == 30
