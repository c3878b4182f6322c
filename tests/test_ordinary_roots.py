"""What programs and roots from container images take for granted."""

import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from test_files import PYTHON, STARTER, python_root
from test_languages import output
from test_run import keel_run

RESOLVER = """
#include <netdb.h>
#include <stdio.h>
int main(void) {
  struct addrinfo* found;
  printf("resolved: %d\\n", getaddrinfo("localhost", "80", 0, &found) == 0);
}
"""

DAEMON = """
import os, shutil, socket
os.setgroups([]), os.setgid(0), os.setuid(0)
shutil.copy2("/daemon.py", "/tmp/copy")
os.setuid(1000)
try:
    os.setuid(0)
except PermissionError:
    print("at", socket.gethostbyname("localhost"))
"""


def test_localhost_resolves_without_a_root(tmp_path):
    (tmp_path / "resolver.c").write_text(RESOLVER)
    output("cc", "-w", "-static", "-o", tmp_path / "resolver", tmp_path / "resolver.c")
    assert "resolved: 1" in keel_run("--program", tmp_path / "resolver").stderr


def test_a_daemon_copies_a_file_gives_up_root_and_finds_localhost(tmp_path):
    root = python_root(tmp_path / "root")
    (root / "etc").mkdir(exist_ok=True)
    (root / "etc/hosts").write_text("")
    (root / "daemon.py").write_text(DAEMON)
    shown = keel_run("--root", root, "--program", PYTHON, "--memory", 128, "--", "/daemon.py").stderr
    assert "at 127.0.0.1" in shown


@pytest.mark.timed
def test_a_host_answers_while_it_unpacks_a_large_folder(cluster, tmp_path):
    with tarfile.open(tmp_path / "root.tar", "w", format=tarfile.GNU_FORMAT) as tar:
        tar.add(STARTER, "app")
        for number in range(12000):
            tar.addfile(tarfile.TarInfo(f"data/{number:090}"))
    body = (tmp_path / "root.tar").read_bytes()
    call = partial(cluster.call, via=["h1"], patience=120, timeout=120)
    with ThreadPoolExecutor() as pool:
        began = time.monotonic()
        # The program is missing, which shows only once all is unpacked.
        created = pool.submit(call, "PUT", "/v1/vms/shop/root?memory_mib=32&disk_mib=1024&program=/no", body)
        longest = 0
        while not created.done():
            asked = time.monotonic()
            assert call("GET", "/v1/status").status == 200
            longest = max(longest, time.monotonic() - asked)
    assert b"/no in the root" in created.result().body
    assert longest < (time.monotonic() - began) / 2
