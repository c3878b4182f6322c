"""A SIGHUP reads files and parses certificates, which takes seconds where there are many outlets."""

import os
import signal
from pathlib import Path

from harness import wait_for
from https_receiver import Receiver


def test_a_host_serves_its_vms_while_it_reads_its_files_again(cluster, tmp_path):
    before = cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    log = Path(cluster.server("h1")["log"])
    with Receiver(cluster, tmp_path) as receiver:
        receiver.add_outlets()
        authority = receiver.folder / "service.pem"
        text = authority.read_text()
        authority.unlink()
        os.mkfifo(authority)  # So the reload lasts for as long as this test likes.
        os.kill(cluster.server("h1")["pid"], signal.SIGHUP)
        with open(authority, "w") as pipe:
            authority.unlink()
            authority.write_text(text)
            try:
                for number in range(1, 21):
                    assert cluster.send("teller", f"settle {number} 1", via=["h1"]) == f"settled {number}"
                assert log.read_text().count("HTTP outlets: read again") == 1
            finally:
                pipe.write(text)
        wait_for(lambda: log.read_text().count("HTTP outlets: read again") == 2, "the reload to end")
    assert cluster.vm("teller")["generation"] == before["generation"]
