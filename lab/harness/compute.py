"""Times a guest that computes on 1,000 hot pages, in a three-host cluster and natively, alternately."""

import sys
import time
from pathlib import Path

from harness.cluster import BUILD, Cluster, run
from harness.program import in_scratch_folder, say

ARGUMENTS = ["hot", "600"]
RUNS = 3


def compare(folder: Path) -> bool:
    agreed = True
    with Cluster.start(folder, hosts=3, racks=3) as cluster:
        for number in range(RUNS):
            began = time.monotonic()
            expected = run(BUILD / "guests/compute", *ARGUMENTS)
            native = time.monotonic() - began

            name = f"compute{number}"
            began = time.monotonic()
            cluster.create_vm(name, "compute", memory_mib=64, args=ARGUMENTS)
            cluster.wait_for_vm(name, lambda vm: vm["state"] == "exited", timeout=600)
            result = cluster.call("GET", f"/v1/vms/{name}/console").body.decode()
            in_vm = time.monotonic() - began
            agreed &= result == expected
            say(f"natively {native:.2f} s; from creating the VM to its committed result {in_vm:.2f} s: "
                f"{in_vm / native - 1:+.1%}{'' if result == expected else ', and the results differ'}")
    return agreed


if __name__ == "__main__":
    sys.exit(in_scratch_folder(compare))
