"""Each VM's primary counts what the VM does."""

import re
import subprocess
from contextlib import closing

from harness import BUILD, keel, wait_for
from harness.api import Api, tls_context


def series(text, vm):
    found = re.findall(rf'^keel_vm_(\w+){{vm="{vm}",?(.*)}} (\S+)$', text, re.M)
    return {f"{name} {labels}".strip(): float(value) for name, labels, value in found}


def metrics(cluster, host, vm):
    return series(cluster.call("GET", "/metrics", via=[host], patience=30).body.decode(), vm)


def test_each_vm_has_its_own_counts_which_move_with_it(cluster):
    c = cluster
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.create_vm("tenant", guest="tenant", memory_mib=64, disk_mib=2, hosts=["h1", "h2", "h3"], kind="worker")
    c.send("tenant", "mark 1")
    before = metrics(c, "h1", "tenant")
    for number in range(7):
        c.send("teller", f"settle key{number} value")
    c.send("tenant", "fill 20")
    c.send("tenant", "mark 2")

    wait_for(lambda: metrics(c, "h1", "teller").get('state state="running"') == 1, "its state")
    teller, tenant = (metrics(c, "h1", vm) for vm in ("teller", "tenant"))
    exact = {"request_seconds_count": 7, 'outputs_total kind="reply"': 7,
             'outputs_total kind="swap"': 7, "output_wait_seconds_count": 14, "requests_open": 0,
             'output_wait_seconds_bucket le="+Inf"': 14, "outputs_unanswered": 0,
             "disk_written_bytes_total": 0, "console_bytes_total": len("ready to settle\n"),
             "memory_size_bytes": 16 << 20}
    assert {name: teller[name] for name in exact} == exact
    assert teller["checkpoints_total"] >= 14
    assert 0 < teller["output_wait_seconds_sum"] < teller["request_seconds_sum"]
    assert (tenant["disk_written_bytes_total"], tenant["disk_size_bytes"]) == (2 * 4096, 2 << 20)
    assert 20 << 20 <= before["memory_free_bytes"] - tenant["memory_free_bytes"] < 22 << 20
    assert tenant["cpu_seconds_total"] > before["cpu_seconds_total"] > 0
    assert tenant["checkpoint_bytes_total"] > before["checkpoint_bytes_total"]
    assert "disk_free_bytes" not in tenant

    c.keel("vm", "restart", "tenant", program=BUILD / "guests/tenant")
    restarted = metrics(c, "h1", "tenant")
    assert restarted["restarts_total"] == 1 and restarted["cpu_seconds_total"] > tenant["cpu_seconds_total"]
    c.keel("vm", "move", "teller", to="h2")
    c.send("teller", "count")
    wait_for(lambda: not metrics(c, "h1", "teller"), "the old primary to drop it")
    assert metrics(c, "h2", "teller")["request_seconds_count"] == 1

    keel("cert", "issue", "prometheus", viewer=True, dir=c.directory)
    certificate = tls_context(c.directory / "clients/prometheus")
    with closing(Api([c.servers["h1"]["address"]], certificate, 30)) as viewer:
        text = viewer.call("GET", "/metrics").body.decode()
    assert series(text, "tenant")["restarts_total"] == 1
    assert exact.keys() <= series(text, "tenant").keys()
    own = "".join(line for line in text.splitlines(True) if "keel_vm_" in line)
    subprocess.run(["promtool", "check", "metrics"], input=own, text=True, check=True)
