"""A stock etcd as the external service, under random faults, judged by its own revision history."""

import base64
import json
import random
import subprocess
import time
from collections import defaultdict
from contextlib import ExitStack

from harness import Teller

FOLDER = "/keel-outlet/v1/"
END = FOLDER + "end-of-test"


def history(cluster):
    """Every write to the outlet's keys, as (revision, key, value)."""
    members = ",".join(cluster.servers[name]["address"] for name in cluster.lease_members)
    etcdctl = ["etcdctl", f"--endpoints={members}", f"--cacert={cluster.directory}/ca.pem",
               f"--cert={cluster.directory}/certificate.pem", f"--key={cluster.directory}/key.pem"]
    subprocess.run([*etcdctl, "--command-timeout=30s", "put", END, "."], check=True, capture_output=True)
    command = ["timeout", "60", *etcdctl, "watch", "--prefix", FOLDER, "--rev=1", "--write-out=json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watch, ExitStack() as cleanup:
        cleanup.callback(watch.terminate)
        for line in watch.stdout:
            for pair in (event["kv"] for event in json.loads(line)["Events"] if "value" in event["kv"]):
                key, value = (base64.b64decode(pair[field]).decode() for field in ("key", "value"))
                if key == END:
                    return
                yield pair["mod_revision"], key.removeprefix(FOLDER), value
    raise AssertionError("the history ended early")


def test_each_instruction_is_one_revision_of_its_key_through_faults(start_cluster):
    cluster = start_cluster(etcd_outlet=True)
    draw = random.Random(1)
    vms = ["first", "second", "third"]
    for vm in vms:
        cluster.create_vm(vm)
    with ExitStack() as running:
        tellers = [running.enter_context(Teller(cluster, vm, per_s=200, name=name))
                   for vm in vms for name in "ab"]
        for _ in range(8):
            primary = cluster.wait_until_protected(draw.choice(vms))["primary"]
            targets = draw.choice([[primary], [cluster.lease_leader()], [primary, cluster.lease_leader()]])
            fault = cluster.dev(draw.choice(["kill", "pause"]), *targets)["fault"]
            time.sleep(draw.uniform(0.2, 2.5))
            cluster.dev("heal", fault)
            for teller in tellers:
                teller.wait_for_progress(20)
    assert cluster.events(kind="claimed", detail="failover")

    writes = defaultdict(list)
    numbers = defaultdict(list)
    decided = defaultdict(set)
    for revision, key, value in history(cluster):
        match key.split("/"):
            case ["keys", *_]:
                writes[key.removeprefix("keys/")].append(revision)
            case ["streams", stream, "outcomes", number]:
                # An instruction that reached etcd under a second number would have been refused.
                assert value == "swapped"
                numbers[stream].append(int(number))
                decided[revision].add(f"settled {int(number)}")

    assert all(seen == list(range(1, len(seen) + 1)) for seen in numbers.values())
    assert sum(map(len, numbers.values())) == len(writes) == sum(teller.sent for teller in tellers)
    for instruction in (one for teller in tellers for one in teller.answered):
        [revision] = writes[instruction.key]
        assert instruction.reply in decided[revision]
