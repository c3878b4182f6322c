"""Files go into a running VM, and come out of any, with `keel vm cp`."""

import io
import os
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUILD, CommandFailed, wait_for
from test_files import fail_over
from test_root_growth import check_disk, filer_root


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def create(cluster, vm, tmp_path, **options):
    options = {"memory": 16, "disk": 64, "kind": "worker"} | options
    cluster.keel("vm", "create", vm, root=filer_root(tmp_path / "root"), program="/filer", **options)


def tree(top):
    def describe(path):
        if path.is_symlink():
            return os.readlink(path)
        return path.stat().st_mode, path.is_file() and (path.read_bytes(), int(path.stat().st_mtime))
    return {path.relative_to(top): describe(path) for path in top.rglob("*")}


def archive(**files):
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w") as tar:
        for name, content in files.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(content)
            tar.addfile(entry, io.BytesIO(content))
    return out.getvalue()


def test_files_and_folders_go_where_cp_would_put_them_and_come_back_the_same(c, tmp_path):
    create(c, "vm", tmp_path, env="KEEL_USER=7:7")
    site = tmp_path / "site"
    (site / "empty/deeper").mkdir(parents=True)
    (site / "large").write_bytes(os.urandom(3 << 20))
    (site / os.fsdecode(b"odd \xff\n&=%:\xc3\xa9")).write_text("\ufeffline\r\n")
    (site / "away").symlink_to("../../nowhere")
    (site / "key").write_text("private")
    (site / "key").chmod(0o600)
    os.utime(site / "key", (1e9, 1e9))

    assert c.keel("vm", "cp", site, "vm:/data") == {"vm": "vm", "files": 4, "bytes": (3 << 20) + 16}
    for source, target, landed in [(site, "/new", "/new/key"), (f"{site}/.", "/data", "/data/key"),
                                   (site / "key", "/tmp/", "/tmp/key"), (site / "key", "other", "/other")]:
        c.keel("vm", "cp", source, f"vm:{target}")
        assert (c.send("vm", f"read {landed}"), c.send("vm", f"stat {landed}")) == ("private", "100600 7")
    command = [BUILD / "bin/keel", "--profile", c.profile, "vm", "cp"]
    c.send("vm", "spin")
    subprocess.run([*command, "-", "vm:/piped"], input=b"\0\xff", check=True)
    assert subprocess.check_output([*command, "vm:/piped", "-"]) == b"\0\xff"

    c.keel("vm", "restart", "vm", program="/filer", root=tmp_path / "root", whole_root=True)
    c.keel("vm", "stop", "vm")
    back = tmp_path / "back"
    c.keel("vm", "cp", "vm:/data/site", back)
    assert tree(back) == tree(site)
    (back / "key").unlink()
    c.keel("vm", "cp", "vm:/data/site/.", back)
    assert tree(back) == tree(site)
    c.keel("vm", "cp", "vm:/new", back)
    c.keel("vm", "cp", "vm:/other", back)
    assert tree(back / "new") == tree(site) and (back / "other").read_text() == "private"
    assert {"vm cp (in)", "vm cp (out)"} <= {one["action"] for one in c.keel("audit", vm="vm")["actions"]}


def test_a_copy_that_cannot_be_made_says_why_and_changes_nothing(c, tmp_path):
    create(c, "small", tmp_path, disk=8)
    c.create_vm("plain")
    for name, size in [("file", 1), ("large", 9 << 20)]:
        (tmp_path / name).write_bytes(b"x" * size)
    with open(tmp_path / "huge", "w") as huge:
        huge.truncate(1 << 40)
    for folder in ("pipes", "outside", "target"):
        (tmp_path / folder).mkdir()
    os.mkfifo(tmp_path / "pipes/pipe")
    (tmp_path / "target/data").symlink_to("../outside")
    c.keel("vm", "cp", tmp_path / "file", "small:/data")

    for source, target, code, why in [
            ("file", "plain:/a", 2, "without a root"), ("file", "nobody:/a", 3, "nobody"),
            ("file", "small:/no/a", 3, "no_such_path"), ("file", "small:/no/", 3, "no_such_path"),
            ("outside", "small:/filer", 3, "wrong_file_type"), ("large", "small:/a", 3, "no_room"),
            ("huge", "small:/a", 3, "too_large"), ("pipes", "small:/a", 2, "pipe is not a file"),
            ("missing", "small:/a", 2, "cannot read"), ("file", "other", 2, "VM:PATH"),
            ("small:/a", "got", 3, "no_such_path"), ("small:/data/file", "got/", 2, "not a folder"),
            ("small:/", "target", 3, "wrong_file_type")]:
        with pytest.raises(CommandFailed, match=why) as failed:
            c.keel("vm", "cp", *(end if ":" in end else f"{tmp_path}/{end}" for end in (source, target)))
        assert failed.value.code == code, why
    assert os.listdir(tmp_path / "outside") == [] and os.listdir(tmp_path / "target") == ["data"]

    for method, query, body, status in [
            ("PUT", "archive?path=/data", archive(**{"a": b"", "../a": b""}), 400),
            ("PUT", "archive?path=/data", archive(a=b"x" * 2000)[:2048], 400),
            ("PUT", "archive?path=/a", b"", 400),
            ("PUT", "file?path=a", b"", 400), ("PUT", "file?path=/data&name=..", b"", 400),
            ("PUT", "file?path=/a&mode=4755", b"", 400), ("PUT", "file?path=/data", b"", 409),
            ("GET", "file?path=/data", b"", 409), ("GET", "file?path=/a%00", b"", 400)]:
        assert c.call(method, f"/v1/vms/small/{query}", body, patience=30).status == status, query
    everything = c.call("GET", "/v1/vms/small/archive?path=/", patience=30).body
    listing = tarfile.open(fileobj=io.BytesIO(everything))
    assert sorted(listing.getnames()) == [".", "./data", "./data/file", "./filer", "./lost+found", "./tmp"]


def test_a_repeat_is_known_after_a_restart_and_after_the_program_has_ended(c, tmp_path):
    create(c, "job", tmp_path)
    (tmp_path / "batch").write_text("pay")
    c.keel("vm", "cp", tmp_path / "batch", "job:/data", request="monday")
    assert c.send("job", "take /data/batch") == "1"
    c.keel("vm", "restart", "job", program="/filer")
    for day, there in [("monday", "0"), ("tuesday", "1")]:
        c.keel("vm", "cp", tmp_path / "batch", "job:/data", request=day)
        assert c.send("job", "take /data/batch") == there
    c.send("job", "exit")
    c.wait_for_vm("job", lambda vm: vm["state"] == "exited")
    c.keel("vm", "cp", tmp_path / "batch", "job:/data", request="monday")
    with pytest.raises(CommandFailed, match="not_running"):
        c.keel("vm", "cp", tmp_path / "batch", "job:/data", request="friday")


def test_each_copy_is_whole_and_made_once_while_the_vm_moves_and_fails_over(cluster, tmp_path):
    def put(path, number):
        content = os.urandom(number + (1 << 20))
        target = f"/v1/vms/vm/archive?path={path}&request={path}{number}"
        response = cluster.call("PUT", target, archive(a=content, z=content), patience=2, timeout=90)
        assert response.status == 200, response.body

    def write():
        while not done:
            put("/data", len(made) + 1)
            assert cluster.send("vm", "watched", timeout=90) == f"{len(made) + 1} 0"
            put("/kept", len(made) + 1)
            made.append(True)

    def read():
        while not done:
            confirmed = len(made)
            response = cluster.call("GET", "/v1/vms/vm/archive?path=/kept", patience=2, timeout=90)
            assert response.status == 200, response.body
            tar = tarfile.open(fileobj=io.BytesIO(response.body))
            first, last = (tar.extractfile(f"kept/{name}").read() for name in "az")
            assert first == last and len(first) >= confirmed + (1 << 20)

    def move(cluster, vm):
        cluster.keel("vm", "move", vm)

    create(cluster, "vm", tmp_path)
    made, done = [], False
    cluster.send("vm", "watch /data")
    put("/kept", 0)
    with ThreadPoolExecutor() as pool:
        loops = [pool.submit(write), pool.submit(read)]
        try:
            for fault in [move, move] + [fail_over, move] * 2:
                before = len(made)
                wait_for(lambda: len(made) > before or loops[0].done(), "another copy", 90)
                fault(cluster, "vm")
                cluster.wait_until_protected("vm")
        finally:
            done = True
        for loop in loops:
            loop.result()
    cluster.keel("vm", "restart", "vm", program="/filer")  # So that no file is on its way out.
    check_disk(cluster, "vm", tmp_path / "export")


def test_a_host_that_has_yet_to_learn_the_level_passes_copies_on(cluster, tmp_path):
    create(cluster, "vm", tmp_path, hosts="h1,h2,h3")
    cluster.wait_until_protected("vm", via=["h4"])
    known = cluster.directory / "servers/h4/log/known-hosts"
    wait_for(lambda: known.exists() and all(h in known.read_text() for h in cluster.hosts[:3]), "addresses")
    cluster.dev("kill", *cluster.lease_members)
    cluster.dev("restart", "h4")
    for method, body in [("PUT", b"text"), ("GET", b"")]:
        response = cluster.call(method, "/v1/vms/vm/file?path=/a", body, via=["h4"], patience=30, timeout=90)
        assert response.status == 200, response.body
    assert response.body == b"text"
    cluster.dev("restart", *cluster.lease_members)


def test_a_copy_of_as_many_folders_as_the_limit_allows_can_be_made_again(c, tmp_path):
    create(c, "vm", tmp_path, memory=128, disk=1024)
    for version in "old", "new":
        tar = archive(**{f"{account}/limit": version.encode() for account in range(9990)})
        assert c.call("PUT", f"/v1/vms/vm/archive?path=/data&request={version}", tar, patience=120,
                      timeout=120).status == 200
        assert {c.send("vm", f"read /data/{account}/limit") for account in (0, 5000, 9989)} == {version}
