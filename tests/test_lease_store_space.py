"""A lease store that has run out of space. Versions of etcd differ in which writes they still take."""

import json
import subprocess
from pathlib import Path

from harness.cluster import run, wait_for
from harness.etcd_chaos.history import History
from harness.load import Load


def test_vms_run_on_while_it_is_full_and_fail_over_once_the_documented_steps_are_done(cluster):
    for member in cluster.lease_members:
        script = cluster.directory / "servers" / member / "run"
        script.write_text(script.read_text().replace("exec etcd", "exec etcd --quota-backend-bytes 4000000"))
    cluster.dev("restart", *cluster.lease_members)
    program, *options = History(cluster).etcdctl

    def etcdctl(*arguments):
        return run(Path(program), *options, *arguments)

    def add_ballast():
        return subprocess.run([program, *options, "put", "ballast"], input=b"x" * 10**6, capture_output=True)

    with Load.start(cluster, ["h2", "h3"]) as load:
        wait_for(lambda: b"space exceeded" in add_ballast().stderr, "etcd to be full")
        load.wait_for_progress()
        store = cluster.get("/v1/status")["lease_store"]
        assert not store["ok"] and "NOSPACE" in store["error"]

        cluster.dev("kill", "h1")
        cluster.wait_for_vm("teller", lambda vm: vm["primary"] != "h1" or "space" in vm["reason"], ["h2"])
        revision = json.loads(etcdctl("del", "ballast", "--write-out=json"))["header"]["revision"]
        etcdctl("compact", "--physical", revision)
        etcdctl("defrag", "--cluster")
        etcdctl("alarm", "disarm")
        load.wait_for_progress()
        cluster.dev("restart", "h1")
