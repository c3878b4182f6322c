"""How keeld ends when it is asked to."""

import fcntl
import os
import signal
import subprocess
import time

from harness import BUILD, wait_for


def test_a_signal_that_the_supervisor_repeats_counts_once(start_cluster):
    cluster = start_cluster(stand_ins=True)
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    daemon = cluster.server("h1")["pid"]
    supervisor = os.getpgid(daemon)
    # As a signal to their group does, but the kernel cannot merge these two.
    os.kill(daemon, signal.SIGTERM)
    time.sleep(0.001)
    os.kill(supervisor, signal.SIGTERM)
    wait_for(lambda: cluster.server("h1")["state"] == "exited", "h1 to exit")
    cluster.dev("restart", "h1")
    cluster.wait_until_protected("teller")
    assert cluster.events(kind="claimed", detail="handover")
    assert not cluster.events(kind="claimed", detail="failover")


def test_it_ends_although_nobody_reads_its_standard_error(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.dev("kill", "h3", only_daemon=True)
    reading, writing = os.pipe()
    os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
    command = [BUILD / "bin/keeld", "--config", cluster.directory / "servers/h3/keeld.toml"]
    with open(reading), open(writing, "w") as full, subprocess.Popen(command, stderr=full) as daemon:
        try:
            cluster.get("/readyz", via=["h3"])
            daemon.terminate()
            assert daemon.wait(20) == 0
        finally:
            daemon.kill()
