"""Status and metrics tell what needs an operator from what does not, on whichever host a VM is."""

from harness import wait_for
from harness.connections import create_redis
from https_receiver import BREAK
from test_http_outlets import c, program, receiver, relay  # noqa: F401
from test_languages import GO, output
from test_restart import started
from test_services import Service

ECHO_STATUS = """package main
import ("net/http"; "strconv")
func main() {
    http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
        status, _ := strconv.Atoi(r.URL.Path[1:]); w.WriteHeader(status) }))
}
"""


def move(cluster, vm):
    now = cluster.wait_until_protected(vm)
    cluster.keel("vm", "move", vm, to=next(each["host"] for each in now["replicas"]
                                           if each["host"] != now["primary"]))
    return cluster.wait_for_vm(vm, lambda then: then["state"] == "running")


def total(cluster, metric):
    return sum(cluster.metric(host, metric) for host in cluster.hosts)


def test_a_stuck_payment_keeps_its_age_through_a_move_and_a_failover(c, relay):  # noqa: F811
    relay.call_and_leave(relay.place(*[BREAK] * 99, outlet="keyed"), keep=True)
    before = c.wait_for_vm(relay.name, lambda vm: (vm["oldest_call_ms"] or 0) > 6000)["oldest_call_ms"]
    moved = move(c, relay.name)
    assert moved["oldest_call_ms"] >= before
    c.dev("kill", c.wait_until_protected(relay.name)["primary"])
    heir = c.wait_for_vm(relay.name, lambda vm: vm["generation"] > moved["generation"] and vm["open_calls"])
    assert heir["oldest_call_ms"] >= before


def test_a_services_latest_replies_count_through_a_move_but_not_a_restart(steady_cluster, tmp_path):
    (tmp_path / "main.go").write_text(ECHO_STATUS)
    output(GO, "build", "-o", tmp_path / "service", tmp_path / "main.go")
    service = Service(steady_cluster, tmp_path / "service")

    def latest():
        return steady_cluster.vm(service.name)["usage"]["latest_replies"]

    for _ in range(20):
        service.ask(path="/200")
    move(steady_cluster, service.name)
    service.ask(path="/503")
    assert (latest()["count"], latest()["errors"]) == (21, 1)
    service.restart()
    assert latest()["count"] == 0


def test_a_refused_dial_is_shown_and_counts_as_no_output_that_waits(cluster, tmp_path):
    create_redis(cluster, "cache", tmp_path / "root", "--listen", 6379,
                 settings=["--replicaof", "10.9.0.7", "6379"])
    cluster.wait_for_vm("cache", lambda vm: "no rule allows that" in vm["reason"])
    assert total(cluster, "keel_vms_output_waiting") == 0
    cluster.keel("vm", "set", "cache", connect="10.9.0.7:6379")
    wait_for(lambda: total(cluster, "keel_vms_output_waiting"), "the dial to wait for a tunnel")


def test_a_finished_job_is_not_counted_as_exited_but_a_worker_is(cluster):
    for name, kind in ("job", []), ("worker", ["--kind", "worker"]):
        started(cluster, "create", name, "--up-after", 0.1, *kind, "--", "sleep=300", "exit=0")
        cluster.wait_for_vm(name, lambda vm: vm["state"] == "exited")
    assert [total(cluster, f'keel_vms{{state="{state}"}}') for state in ("finished", "exited")] == [1, 1]
