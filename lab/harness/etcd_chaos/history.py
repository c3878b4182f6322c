"""Every write to the outlet's keys, as etcd itself remembers it."""

import base64
import json
import subprocess
from contextlib import ExitStack
from typing import NamedTuple

from harness.cluster import Cluster, wait_for

FOLDER = "/keel-outlet/v1/"
MARK = FOLDER + "read-up-to-here"


class Write(NamedTuple):
    revision: int
    key: str  # Without FOLDER.
    value: str


class History:
    """Call `catch_up` every few minutes, since etcd compacts what is ten minutes old."""

    def __init__(self, cluster: Cluster) -> None:
        members = ",".join(cluster.servers[name]["address"] for name in cluster.lease_members)
        self.etcdctl = ["etcdctl", f"--endpoints={members}", f"--cacert={cluster.directory}/ca.pem",
                        f"--cert={cluster.directory}/certificate.pem", f"--key={cluster.directory}/key.pem",
                        "--write-out=json"]
        self.writes: list[Write] = []
        self.revision = 0

    def mark(self) -> int | None:
        put = subprocess.run([*self.etcdctl, "put", MARK, "."], capture_output=True)
        return None if put.returncode else int(json.loads(put.stdout)["header"]["revision"])

    def catch_up(self) -> None:
        end = wait_for(self.mark, "etcd", timeout=60)
        # A member that has only just come back refuses to be watched.
        wait_for(lambda: self.read_up_to(end), f"etcd's history up to revision {end}", timeout=180)

    def read_up_to(self, end: int) -> bool:
        """All or nothing."""
        writes: list[Write] = []
        command = ["timeout", "60", *self.etcdctl, "watch", "--prefix", FOLDER, f"--rev={self.revision + 1}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as watch, ExitStack() as cleanup:
            cleanup.callback(watch.terminate)
            assert watch.stdout
            for event in (event for line in watch.stdout for event in json.loads(line)["Events"] or []):
                pair = event["kv"]
                if pair["mod_revision"] == end:
                    self.writes += writes
                    self.revision = end
                    return True
                # A deletion has no value. Keel deletes only outcomes, and the judge would notice another.
                key, value = (base64.b64decode(pair.get(field, "")).decode() for field in ("key", "value"))
                if key != MARK and (value or "/outcomes/" not in key):
                    writes.append(Write(pair["mod_revision"], key.removeprefix(FOLDER), value))
        return False
