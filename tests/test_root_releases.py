"""A root's files are part of a release: they arrive as differences, go back exactly, and spare the data."""

import hashlib
import io
import os
import random
import shutil
import socket
import socketserver
import sqlite3
import subprocess
import tarfile
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from declarations import WORKER
from harness import CommandFailed, wait_for
from harness.cluster import keel
from test_files import PYTHON, SERVICE, STARTER, ask, fail_over, python_root, write

RUN_PYTHON = ("--program", PYTHON, "--up-after", 60)


def create_service(cluster, root):
    cluster.keel("vm", "create", "py", "--root", root, *RUN_PYTHON, "--memory", 128, "--http", 8080, "--",
                 "/app/service.py")


def service_root(folder, version):
    root = python_root(folder)
    write(root / "app", service=SERVICE, version=f"VERSION = {version}")
    (root / "data").mkdir()
    return root


def tar_with_fixed_times(folder):
    def fix_time(entry):
        entry.mtime = 1_000_000
        return entry

    archive = folder.with_suffix(".tar")
    with tarfile.open(archive, "w") as out:
        out.add(folder, ".", filter=fix_time)
    return archive


def ship_database(root, *tables):
    db = sqlite3.connect(root / "data/rows.db")
    db.execute("pragma journal_mode=wal")
    for table in tables:
        db.execute(f"create table {table} (name text, filler blob)")
    db.close()


def test_a_root_with_a_newer_database_is_refused(cluster, tmp_path):
    """The rows are all in the write-ahead log, so the guest has not yet written the file itself."""
    root = service_root(tmp_path / "root", 1)
    ship_database(root, "rows")
    create_service(cluster, root)
    for row in range(100):
        ask(cluster, f"add {row}")
    ship_database(root, "notes", "more")
    with pytest.raises(CommandFailed, match="changes /data/rows.db, which the guest has opened for writing"):
        cluster.keel("vm", "restart", "py", "--root", root, *RUN_PYTHON)
    plain = cluster.call("POST", f"/v1/vms/py/restart?program={PYTHON}",
                         tar_with_fixed_times(root).read_bytes(), patience=60, timeout=120)
    assert plain.status == 409 and b"changes /data/rows.db" in plain.body
    assert ask(cluster, "count") == "1 100 100 ok"

    cluster.keel("vm", "restart", "py", "--root", root, "--overwrite", "/data/rows.db", *RUN_PYTHON)
    assert ask(cluster, "add first") == "1 1 1 ok"
    cluster.keel("vm", "restart", "py", "--back")
    assert ask(cluster, "count") == "1 0 100 ok"


def test_python_sees_each_change_although_the_times_are_fixed(cluster, tmp_path):
    """It has compiled the library again too, over the root's own .pyc files."""
    root = service_root(tmp_path / "root", 5)
    create_service(cluster, tar_with_fixed_times(root))
    assert ask(cluster, "add row") == "5 1 1 ok"
    write(root / "app", version="VERSION = 7")
    next(root.rglob("http/__pycache__/server.*.pyc")).write_bytes(b"from another build")
    cluster.keel("vm", "restart", "py", "--root", tar_with_fixed_times(root), *RUN_PYTHON)
    assert ask(cluster, "add row") == "7 1 2 ok"
    fail_over(cluster, "py")
    cluster.keel("vm", "restart", "py", "--back")
    assert ask(cluster, "add row") == "5 1 3 ok"


def test_a_cut_archive_is_refused(cluster, tmp_path):
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as out:
        out.add(STARTER, "app")
        (tmp_path / "zeros").write_bytes(bytes(4096))
        out.add(tmp_path / "zeros", "zeros")
        (tmp_path / "cut.tar").write_bytes(archive.getvalue())
    with pytest.raises(CommandFailed, match="cut short"):
        cluster.keel("vm", "create", "vm", "--root", tmp_path / "cut.tar", "--program", "/app")


def app_root(folder):
    folder.mkdir()
    shutil.copy(STARTER, folder / "app")
    return folder


def digests(folder):
    return {str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest()
            for path in folder.rglob("*") if path.is_file() and ".keel-releases" not in path.parts}


def digests_on_disk(cluster, tmp_path):
    with tempfile.TemporaryDirectory(dir=tmp_path) as folder:
        cluster.wait_until_protected("vm")
        cluster.keel("vm", "export", "vm", f"{folder}/export")
        os.mkdir(f"{folder}/files")
        subprocess.run(["/sbin/debugfs", "-R", f"rdump / {folder}/files", f"{folder}/export/disk.img"],
                       check=True, capture_output=True)
        return digests(Path(folder, "files"))


@contextmanager
def counted(cluster):
    """Gives a profile that leads to one host through a relay, and the sizes of all that passes either way."""
    host, port = cluster.servers["h1"]["address"].split(":")
    sizes = []

    def pump(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sizes.append(len(data))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((host, int(port))) as upstream, ThreadPoolExecutor(1) as pool:
                pool.submit(pump, upstream, self.request)
                pump(self.request, upstream)

    with socketserver.ThreadingTCPServer((host, 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever).start()
        profile = cluster.profile.with_name("relayed.toml")
        tls = cluster.profile.read_text().partition("[hosts]")[0]
        profile.write_text(f'{tls}[hosts]\nh1 = "{host}:{relay.server_address[1]}"\n')
        try:
            yield profile, sizes
        finally:
            relay.shutdown()


def test_a_large_root_goes_to_a_small_vm_and_back_and_only_differences_travel(cluster, tmp_path):
    root = app_root(tmp_path / "root")
    cluster.keel("vm", "create", "vm", *WORKER, "--root", root, "--program", "/app", "--memory", 16)
    large = random.Random(1).randbytes(190 << 20)
    (root / "large").write_bytes(large)
    for folder in range(100):
        write(root / f"site-packages/package_{folder}", **{f"module_{n}": f"{n:1000}" for n in range(100)})
    cluster.keel("vm", "restart", "vm", "--root", root, "--program", "/app")
    before = digests(root)

    (root / "large").write_bytes(large[:50 << 20] + b"a line\n" + large[50 << 20:])
    write(root / "site-packages/package_7", module_7="another line", added="")
    shutil.rmtree(root / "site-packages/package_8")
    with counted(cluster) as (profile, sizes):
        keel("--profile", profile, "vm", "restart", "vm", "--root", root, "--whole-root", "--program", "/app")
    print("bytes on the wire:", sum(sizes))
    assert sum(sizes) < 1 << 20
    assert digests_on_disk(cluster, tmp_path) == digests(root)
    cluster.keel("vm", "restart", "vm", "--back")
    assert digests_on_disk(cluster, tmp_path) == before


def test_a_release_that_fails_leaves_both_kept_ones_whole(cluster, tmp_path):
    root = app_root(tmp_path / "root")
    write(root, fee="1", gone="")
    cluster.keel("vm", "create", "vm", *WORKER, "--root", root, "--program", "/app")
    first = digests(root)
    write(root, fee="2", added="")
    (root / "gone.py").unlink()
    answer = cluster.call("POST", "/v1/vms/vm/restart?program=/app&whole_root=true",
                          tar_with_fixed_times(root).read_bytes())
    assert answer.status == 200
    write(tmp_path / "bad", fee="3", more="")
    with pytest.raises(CommandFailed, match="keeps its old program"):
        cluster.keel("vm", "restart", "vm", "--root", tmp_path / "bad", "--program", "/missing")
    assert digests_on_disk(cluster, tmp_path) == digests(root)
    cluster.keel("vm", "restart", "vm", "--back")
    assert digests_on_disk(cluster, tmp_path) == first


def test_a_crash_while_files_are_staged_leaves_one_whole_release(cluster, tmp_path):
    root = app_root(tmp_path / "root")
    write(root, a="old", z="old")
    cluster.keel("vm", "create", "vm", *WORKER, "--root", root, "--program", "/app")
    old = digests(root)
    write(root, a="new", z="new")
    (root / "large").write_bytes(random.Random(1).randbytes(100 << 20))
    before = cluster.vm("vm")
    with ThreadPoolExecutor(1) as pool:
        restart = pool.submit(cluster.keel, "vm", "restart", "vm", "--root", root, "--program", "/app")
        wait_for(lambda: cluster.vm("vm")["restarting"] == "staging" or restart.done(), "the staging", 120)
        cluster.dev("kill", before["primary"])
        cluster.dev("restart", before["primary"])
    now = cluster.wait_for_vm("vm", lambda vm: vm["state"] == "running" and not vm["restarting"], timeout=120)
    is_old = now["program"]["root"] == before["program"]["root"]
    assert restart.exception() or not is_old
    assert digests_on_disk(cluster, tmp_path) == (old if is_old else digests(root))


def test_a_roots_id_is_the_same_from_any_copy(cluster, tmp_path):
    root = app_root(tmp_path / "root")
    write(root / "lib", a="1", b="2")
    created = cluster.keel("vm", "create", "vm", *WORKER, "--root", root, "--program", "/app")
    copy = tar_with_fixed_times(shutil.copytree(root, tmp_path / "copy"))
    cluster.keel("vm", "restart", "vm", "--root", copy, "--program", "/app")
    assert cluster.vm("vm")["program"]["root"] == created["program"]["root"] is not None
