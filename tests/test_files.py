"""VMs with a root: stock programs from Debian, with their files, through failovers and restarts."""

import hashlib
import os
import re
import shutil
import sqlite3
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from declarations import WORKER
from harness import BUILD, CommandFailed, wait_for

PYTHON = Path("/usr/bin/python3").resolve()
STARTER = BUILD / "guests/starter"

SERVICE = """
import hashlib, http.server, sqlite3
from version import VERSION
db = sqlite3.connect("/data/rows.db", isolation_level=None)
db.executescript("pragma journal_mode=wal; create table if not exists rows (name text, filler blob)")
in_memory = 0

class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        global in_memory
        verb, _, name = self.rfile.read(int(self.headers["content-length"])).decode().partition(" ")
        if verb == "add":
            db.execute("insert into rows values (?, randomblob(3000))", (name,))
            in_memory += 1
        if verb == "hash":
            answer = hashlib.file_digest(open(name, "rb"), "sha256").hexdigest()
        else:
            rows, = db.execute("select count(*) from rows").fetchone()
            answer = f"{VERSION} {in_memory} {rows} {db.execute('pragma quick_check').fetchone()[0]}"
        self.send_response(200)
        self.end_headers()
        self.wfile.write(answer.encode())

    def log_message(self, *_):
        pass

http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
"""


def install(root, *programs):
    """Copies programs, and the libraries that they need, to the same paths under root."""
    listing = subprocess.run(["ldd", *programs], capture_output=True, text=True, check=True).stdout
    for path in {*map(str, programs), *re.findall(r"(/\S+) \(0x", listing)}:
        (root / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, root / path[1:])
    return root


def write(root, **files):
    root.mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        (root / f"{name}.py").write_text(text)


def console(cluster, vm):
    return cluster.call("GET", f"/v1/vms/{vm}/console").body.decode()


def ask(cluster, request):
    return cluster.send("py", request).partition("\r\n\r\n")[2]


def fail_over(cluster, vm):
    primary = cluster.wait_until_protected(vm)["primary"]
    cluster.dev("kill", primary)
    cluster.wait_for_vm(vm, lambda now: now["state"] == "running" and now["primary"] != primary)
    cluster.dev("restart", primary)


def python_root(folder):
    library = Path("/usr/lib") / PYTHON.name
    root = install(folder, PYTHON, *library.glob("lib-dynload/_sqlite3*"))
    shutil.copytree(library, root / str(library)[1:], symlinks=True, dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("test", "config-*", "_hashlib*", "_ssl*"))
    return root


def test_python_keeps_its_database_through_failovers_restarts_and_an_export(cluster, tmp_path):
    root = python_root(tmp_path / "root")
    write(root / "app", service=SERVICE, version="VERSION = 'first'")
    (root / "data").mkdir()
    (root / "data/rows.db").touch()
    (root / "large").write_bytes(large := os.urandom(200 << 20))
    cluster.keel("vm", "create", "py", "--root", root, "--program", PYTHON, "--memory", 128, "--http", 8080,
                 "--up-after", 60, "--", "-B", "/app/service.py")

    with ThreadPoolExecutor(1) as pool:
        adding = pool.submit(lambda: [ask(cluster, f"add {row}") for row in range(300)])
        wait_for(lambda: int(ask(cluster, "count").split()[1]) > 20, "some rows")
        fail_over(cluster, "py")
        assert adding.result() == [f"first {rows} {rows} ok" for rows in range(1, 301)]
    assert ask(cluster, "hash /large") == hashlib.sha256(large).hexdigest()

    cluster.wait_until_protected("py")
    cluster.keel("vm", "restart", "py", "--program", PYTHON, "--up-after", 60)
    assert ask(cluster, "add more") == "first 1 301 ok"

    update = tmp_path / "update"
    write(update / "app", version="raise SystemExit(3)")
    with pytest.raises(CommandFailed, match="keeps its old program: the new program exited with code 3"):
        cluster.keel("vm", "restart", "py", "--root", update, "--program", PYTHON, "--up-after", 60)
    assert ask(cluster, "hash /app/version.py") == hashlib.sha256(b"VERSION = 'first'").hexdigest()
    write(update / "app", version="VERSION = 'second'")
    shutil.copytree(root / "data", update / "data")
    cluster.keel("vm", "restart", "py", "--root", update, "--program", PYTHON, "--up-after", 60)
    assert "keel: kept /data/rows.db" in console(cluster, "py")
    fail_over(cluster, "py")
    assert ask(cluster, "add last") == "second 1 302 ok"

    cluster.keel("vm", "export", "py", tmp_path / "export")
    disk = tmp_path / "export/disk.img"
    subprocess.run(["/sbin/debugfs", "-R", f"rdump /data {tmp_path}", disk], check=True)
    with sqlite3.connect(tmp_path / "data/rows.db") as copy:
        assert copy.execute("select count(distinct name) from rows").fetchone() == (302,)


def test_sqlite3_runs_from_an_archive_through_a_failover(cluster, tmp_path):
    with tarfile.open(tmp_path / "root.tar", "w") as archive:
        archive.add(install(tmp_path / "root", "/usr/bin/sqlite3"), ".")
    slowly = "with recursive n(i) as (values (1) union all select i + 1 from n where i < 200000) "
    steps = [slowly + "insert into t select sum(i) from n"] * 150
    cluster.keel("vm", "create", "db", "--root", tmp_path / "root.tar", "--program", "/usr/bin/sqlite3",
                 "--disk", 64, "--up-after", 0, "--", "/t.db", "create table t (x)", *steps,
                 "select count(*), sum(x) from t", "pragma integrity_check")
    fail_over(cluster, "db")
    cluster.wait_for_vm("db", lambda now: now["state"] == "exited", timeout=120)
    assert console(cluster, "db").endswith(f"150|{150 * sum(range(200001))}\nok\n")


def test_redis_keeps_its_data_through_a_failover_and_a_restart(cluster, tmp_path):
    """It takes a request's first line for a command, and hangs up at the next."""
    root = install(tmp_path / "root", "/usr/bin/redis-check-rdb")  # Debian's redis-server is a link to it.
    (root / "redis-server").symlink_to("usr/bin/redis-check-rdb")
    cluster.keel("vm", "create", "db", "--root", root, "--program", "/redis-server", "--memory", 128,
                 "--http", 6379, "--", "--appendonly", "yes", "--save", "", "--unixsocket", "/tmp/redis")

    def command(name, key="/"):
        """Its hanging up is no response, so the reply is Keel's own."""
        target = f"/v1/vms/db/inbox/test/{next(cluster.numbers)}?method={name}&path={key}"
        assert cluster.call("PUT", target).status == 200

    with ThreadPoolExecutor(1) as pool:
        pushing = pool.submit(lambda: [command("RPUSH", "/list") for _ in range(40)])
        fail_over(cluster, "db")
        pushing.result()
    command("PING")  # It writes its log as it goes back to waiting.
    cluster.wait_until_protected("db")
    cluster.keel("vm", "restart", "db", "--program", "/redis-server")
    wait_for(lambda: console(cluster, "db").count("Ready to accept") == 2, "it to load its data")
    command("COPY", "/list")
    command("RPUSH", "/list")
    command("PING")
    cluster.keel("vm", "export", "db", tmp_path / "export")
    log = subprocess.run(["/sbin/debugfs", "-R", "cat /appendonlydir/appendonly.aof.1.incr.aof",
                          tmp_path / "export/disk.img"], capture_output=True, check=True).stdout
    # Redis logs a COPY only if the key exists, so the list had been loaded again.
    assert re.findall(rb"RPUSH|COPY", log) == [b"RPUSH"] * 40 + [b"COPY", b"RPUSH"]


@pytest.mark.parametrize("stopped, options", [(True, []), (False, ["--up-after", 0])])
def test_restarts_in_a_row_keep_every_root(cluster, tmp_path, stopped, options):
    root = install(tmp_path / "root", "/usr/bin/cat")
    shutil.copy(STARTER, root / "app")
    cluster.keel("vm", "create", "vm", "--root", root, "--program", "/app", *WORKER)
    cluster.keel("vm", "stop", "vm")
    if not stopped:
        cluster.keel("vm", "start", "vm")
    for name in ("first", "second"):
        write(tmp_path / name, **{name: name + "\n"})
        cluster.keel("vm", "restart", "vm", "--root", tmp_path / name, "--program", "/app", *options)
    cluster.keel("vm", "restart", "vm", "--program", "/usr/bin/cat", "--", "/first.py", "/second.py")
    if stopped:
        assert "first" not in console(cluster, "vm")
        cluster.call("POST", "/v1/vms/vm/start")
    cluster.wait_for_vm("vm", lambda now: now["state"] == "exited")
    assert console(cluster, "vm").endswith("first\nsecond\n")


MAPPER = """
import http.server, mmap, os
file = os.open("/count", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 1)
count = mmap.mmap(file, 1)

class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        count[0] += 1
        self.wfile.write(b"HTTP/1.0 200 OK\\r\\n\\r\\n%d" % count[0])

http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
"""


def test_stores_through_a_mapping_last_through_restarts_with_no_sync(cluster, tmp_path):
    cluster.keel("vm", "create", "py", "--root", python_root(tmp_path / "root"), "--program", PYTHON,
                 "--memory", 128, "--http", 8080, "--up-after", 60, "--", "-c", MAPPER)
    assert ask(cluster, "") == "1"
    cluster.keel("vm", "restart", "py", "--program", PYTHON, "--up-after", 60)
    assert ask(cluster, "") == "2"
    fail_over(cluster, "py")
    assert ask(cluster, "") == "3"
    cluster.keel("vm", "stop", "py")
    cluster.keel("vm", "restart", "py", "--program", PYTHON, "--up-after", 60)
    cluster.keel("vm", "start", "py")
    assert ask(cluster, "") == "4"


def test_a_root_may_be_larger_than_what_one_restart_can_change(cluster, tmp_path):
    root = python_root(tmp_path / "root")
    write(root / "app", service=SERVICE, version="VERSION = 'first'")
    (root / "data").mkdir()

    def fill_large():
        (root / "large").write_bytes(content := os.urandom(1 << 20) * 530)
        return hashlib.sha256(content).hexdigest()

    def deploy(verb, *more):
        cluster.keel("vm", verb, "py", "--root", root, "--program", PYTHON, "--start-within", 300,
                     "--timeout", 110, *more, "--", "-B", "/app/service.py")

    digest = fill_large()
    deploy("create", "--memory", 128, "--http", 8080)
    assert cluster.vm("py")["disk_mib"] == 3072
    fail_over(cluster, "py")
    assert ask(cluster, "hash /large") == digest

    cluster.wait_until_protected("py")
    write(root / "app", version="VERSION = 'second'")
    deploy("restart")
    fill_large()
    with pytest.raises(CommandFailed, match="530 MiB that the VM lacks, and a restart brings at most 512"):
        deploy("restart")
    assert ask(cluster, "add one") == "second 1 1 ok"


def test_a_root_that_only_its_primary_unpacks_is_checked_and_can_be_sent_again(cluster, tmp_path):
    (tmp_path / "large").write_bytes(os.urandom(40 << 20))
    with tarfile.open(tmp_path / "root.tar", "w") as archive:
        archive.add(STARTER, "app")
        archive.add(tmp_path / "large", "large")

    def create(program, hosts="h2,h3,h1", request=1):
        query = f"program={program}&memory_mib=64&disk_mib=128&hosts={hosts}&request={request}"
        return cluster.call("PUT", f"/v1/vms/files/root?{query}", (tmp_path / "root.tar").read_bytes(),
                            via=["h1"], patience=100, timeout=100)

    assert b"/missing in the root: No such file" in create("/missing").body
    assert b"must name three hosts" in create("/app", hosts="h2").body
    assert [create("/app").status, create("/app").status, create("/app", request=2).status] == [201, 200, 409]
    cluster.wait_until_protected("files")


def test_mistakes_with_roots_are_refused(cluster, tmp_path):
    root = tmp_path / "root"
    root.mkdir()
    shutil.copy(STARTER, root / "app")
    cluster.keel("vm", "create", "files", "--root", root, "--program", "/app", *WORKER)
    cluster.keel("vm", "create", "raw", "--program", STARTER, "--disk", 16, *WORKER)
    for command, message in [
        (("create", "new", "--root", root, "--program", "/missing"), "/missing in the root: No such file"),
        (("create", "new", "--root", root, "--program", "app"), "a path among its files"),
        (("create", "new", "--root", STARTER, "--program", "/app"), "uncompressed tar"),
        (("create", "new", "--root", root, "--program", "/app", "--disk", 0), "needs a disk"),
        (("restart", "files", "--program", STARTER), "starter: No such file"),
        (("restart", "raw", "--root", root, "--program", "/app"), "created without a root"),
    ]:
        with pytest.raises(CommandFailed, match=message):
            cluster.keel("vm", *command)
    assert cluster.call("POST", "/v1/vms/files/restart?program=/app", STARTER.read_bytes()).status == 400
    assert [cluster.vm(name)["state"] for name in ("files", "raw")] == ["running"] * 2
