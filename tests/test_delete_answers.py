"""A delete that has worked says so, however late its holder's answer is."""

import json
from concurrent.futures import ThreadPoolExecutor

from test_gateway import program  # noqa: F401


def test_a_delete_succeeds_when_its_vm_is_gone_before_its_holder_answers(cluster, program):  # noqa: F811
    def create(name):
        cluster.keel("vm", "create", name, "--program", program, "--http", 8080, "--hosts", "h4,h2,h3",
                     "--expose", f"{name}.example", "--accept-repeats")
        return cluster.wait_until_protected(name)

    def delete(vm):
        answer = cluster.call("DELETE", f"/v1/vms/{vm['name']}", via=["h1"], patience=30, timeout=0)
        return answer.status, json.loads(answer.body).get("id")

    with ThreadPoolExecutor() as pool:
        vms = list(pool.map(create, ["a", "b", "c", "d"]))
        # The holder answers once it has released the hostname, which takes it several trips to the store.
        cluster.dev("slow-net", "h4", delay_ms=30)
        assert list(pool.map(delete, vms)) == [(200, vm["id"]) for vm in vms]
    assert cluster.keel("vm", "list")["vms"] == []
