"""Files that an earlier release has applied mean the same after the upgrade, and none runs a job twice."""

import os
import shutil
import subprocess

import pytest

from harness import BUILD, wait_for
from keel_client import Client
from test_apply import write_vms
from test_apply_jobs import payments
from test_jobs import acknowledge
from test_restart import REFUSED, STARTER, keel
from upgrade.test_old_roots import upgrade_together
from upgrade.test_rolling import site  # noqa: F401


def released(*versions):
    return pytest.mark.parametrize("site", versions, indirect=True)


def upgrade(site):  # noqa: F811
    upgrade_together(site)
    c = site.cluster
    wait_for(lambda: all(vm["protected"] for vm in c.get("/v1/vms")["vms"]), "protection", 120)
    c.keel("host", "raise-level")


def root_with(folder, files, links={}, program=STARTER):
    """Gives the keys of a file that has it."""
    shutil.rmtree(root := folder / "root", ignore_errors=True)
    root.mkdir()
    shutil.copy(program, root / "app")
    for name, text in files.items():
        (root / name).write_text(text)
    for name, first in links.items():
        os.link(root / first, root / name)
    return {"root": "root", "program": "/app", "disk": 32}


def job(folder, payee, *ending, **keys):
    usual = {"name": "job", "program": str(STARTER), "args": [f"pay={payee}", *(ending or ["exit=0"])]}
    return write_vms(folder, **usual | keys)


def apply_as_released(site, file):  # noqa: F811
    site.keel("apply", file, "--yes", "--watch", 0)


def apply(cluster, file, *options):
    return keel(cluster, "apply", file, "--yes", "--watch", 0, *options).returncode, payments(cluster)


@released("0.5.0", "0.6.0")
def test_a_job_whose_root_came_on_top_of_another_does_not_run_again(site, tmp_path):  # noqa: F811
    def file(month, **keys):
        return job(tmp_path, month, kind="job", **root_with(tmp_path, {month: month, "latest": month}) | keys)

    c = site.cluster
    for month in "jan", "feb":
        apply_as_released(site, file(month))
        payments(c)
    upgrade(site)
    assert [apply(c, file(month)) for month in ("feb", "jan")] == [(0, 2), (REFUSED, 2)]
    for paid, month in enumerate(["mar", "apr"], 3):  # After the second, the VM keeps neither old release.
        assert [apply(c, file(month, run=run)) for run in (None, month)] == [(REFUSED, paid - 1), (0, paid)]
        assert [apply(c, file(old)) for old in ("feb", "jan")] == [(REFUSED, paid)] * 2
    assert apply(c, file("feb", run="again")) == (0, 5)


@released("0.4.0", "0.5.0")
@pytest.mark.parametrize("ending", [["sleep=600000"], ["sleep=5000", "exit=1"]], ids=["runs", "failed"])
def test_a_forgotten_job_does_not_run_again_whatever_the_present_one_does(
        site, tmp_path, ending):  # noqa: F811
    c = site.cluster
    for month in "jan", "feb":
        apply_as_released(site, job(tmp_path, month))
        payments(c)
    site.keel("vm", "restart", "job", "--program", STARTER, "--up-after", 0, "--", "pay=mar", *ending)
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 3 and (vm["exit"] or "exit=1" not in ending))
    upgrade(site)
    refused = keel(c, "apply", job(tmp_path, "jan"), "--yes", "--watch", 0)
    assert (refused.returncode, c.vm("job")["swaps_issued"]) == (REFUSED, 3)
    assert "only a new `run` starts" in refused.stdout + refused.stderr


@released("0.2.0", "0.3.0")
@pytest.mark.parametrize("rooted", [False, True], ids=["executable", "root"])
def test_a_job_whose_end_no_release_recorded_does_not_run_again(site, tmp_path, rooted):  # noqa: F811
    def file(month, **keys):
        return job(tmp_path, month, **keys | (root_with(tmp_path, {"batch": month}) if rooted else {}))

    c = site.cluster
    for month in "jan", "feb":
        apply_as_released(site, file(month))
        payments(c)
    upgrade(site)
    assert apply(c, file("jan"), "--no-way-back") == (REFUSED, 2)
    assert (keel(c, "vm", "restart", "job", "--back").returncode, payments(c)) == (REFUSED, 2)
    assert apply(c, file("mar", kind="job", run="mar"), "--no-way-back") == (0, 3)
    keel(c, "vm", "restart", "job", "--back")
    assert payments(c) == 3
    assert apply(c, file("jan")) == (REFUSED, 3)


@released("0.5.0", "0.6.0")
def test_the_new_command_brings_a_new_batch_to_old_hosts(site, tmp_path):  # noqa: F811
    def file(month, run, mode=0o644):
        keys = root_with(tmp_path, {"batch": month})
        (tmp_path / "root/batch").chmod(mode)
        return job(tmp_path, "all", run=run, **keys)

    c = site.cluster
    apply_as_released(site, file("jan", None))
    payments(c)
    assert [apply(c, file("jan", run, 0o664)) for run in (None, "jan")] == [(REFUSED, 1)] * 2
    c.keel("vm", "set", "job", kind="job", run="jan")
    assert [apply(c, file(month, month)) for month in ("feb", "jan")] == [(0, 2), (0, 2)]


@released("0.6.0")
def test_an_old_host_refuses_the_declaration_of_an_end_and_changes_nothing(site, tmp_path):  # noqa: F811
    c = site.cluster
    for version in "12":
        c.keel("apply", job(tmp_path, "", kind="worker", args=[f"say={version}"]), yes=True, watch=0)
    refused = keel(c, "vm", "set", "job", "--safe-to-end", "on-exit", "--reconciles")
    assert refused.returncode != 0 and "safe_to_end" in refused.stderr and "upgraded" in refused.stderr
    assert (c.vm("job")["program"]["release"], c.vm("job")["program"]["reconciles"]) == (2, False)
    upgrade(site)
    c.keel("vm", "set", "job", safe_to_end="on-exit")


@released("0.6.0")
def test_the_old_command_starts_no_job_without_a_run(site, tmp_path):  # noqa: F811
    c, command = site.cluster, [site.build / "bin/keel", "--profile", site.cluster.profile, "apply"]
    apply_as_released(site, job(tmp_path, "jan"))
    payments(c)
    upgrade(site)
    for keys, code, paid in ({}, REFUSED, 1), ({"kind": "job", "run": "feb"}, 0, 2):
        done = subprocess.run([*command, job(tmp_path, "feb", **keys), "--yes", "--watch", "0"], check=False)
        assert (done.returncode, payments(c)) == (code, paid)


@released("0.5.0", "0.6.0")
def test_a_worker_that_was_replaced_before_the_upgrade_runs_again_once_it_is_declared(site):  # noqa: F811
    c = site.cluster
    site.keel("vm", "create", "w", "--program", STARTER, "--", "say=1")
    site.keel("vm", "restart", "w", "--program", STARTER, "--kind", "worker", "--", "say=2")
    upgrade(site)
    back = keel(c, "vm", "restart", "w", "--back")
    assert (back.returncode, c.vm("w")["state"]) == (REFUSED, "exited") and "--kind worker" in back.stderr
    c.keel("vm", "set", "w", kind="worker")
    c.wait_for_vm("w", lambda vm: vm["state"] == "running")
    assert (c.send("w", "count"), c.vm("w")["program"]["args"]) == ("1", ["say=1"])


@released("0.5.0", "0.6.0")
def test_a_quiet_worker_gets_a_new_secret_and_an_earlier_file_once_it_is_declared(
        site, tmp_path):  # noqa: F811
    def file(version, token="first-token", **keys):
        (tmp_path / "token").write_text(token)
        return write_vms(tmp_path, name="w", program=str(STARTER), args=[f"say={version}"],
                         secrets={"TOKEN": "token"}, **keys)

    c = site.cluster
    apply_as_released(site, file("v1"))
    c.send("w", "do pay=alice")
    apply_as_released(site, file("v2"))  # It makes no swap, and gets no request.
    upgrade(site)
    assert keel(c, "apply", file("v2", "second-token"), "--yes").returncode == REFUSED
    acknowledge(c, "w")  # Nothing says which of its programs has paid.
    for version in "v2", "v1":
        c.keel("apply", file(version, "second-token", safe_to_end="between-requests"), yes=True, watch=0)
    assert (c.send("w", "count"), c.vm("w")["program"]["release"]) == ("1", 4)


@released("0.5.0")
def test_the_same_file_finishes_an_old_rollout_whose_root_has_a_hard_link(site, tmp_path):  # noqa: F811
    def file(version):
        return write_vms(tmp_path, name="w", count=2, kind="worker",
                         **root_with(tmp_path, {"a": "x", "version": version}, {"b": "a"}))

    def releases():
        return {vm["program"]["release"] for vm in c.get("/v1/vms")["vms"] if vm["program"]}

    c = site.cluster
    apply_as_released(site, file("1"))
    with subprocess.Popen([site.build / "bin/keel", "--profile", c.profile, "apply", file("2"), "--yes",
                           "--watch", "600"]) as old:
        try:
            wait_for(lambda: 2 in releases(), "the first VM's restart", 120)
        finally:
            old.kill()
    assert keel(c, "apply", file("3"), "--yes").returncode == REFUSED
    c.keel("apply", file("2"), yes=True, watch=0)
    assert [c.vm(vm)["program"]["release"] for vm in ("w-1", "w-2")] == [2, 2]


@released("0.5.0")
@pytest.mark.parametrize("whole", [False, True], ids=["usual", "whole"])
def test_a_hard_link_that_was_never_made_waits_for_a_restart(site, tmp_path, whole):  # noqa: F811
    def file(files, links={}):
        return write_vms(tmp_path, name="w", kind="worker", whole_root=whole,
                         **root_with(tmp_path, files, links))

    c = site.cluster
    apply_as_released(site, file({"a": "x", "b": "x", "version": "1"}))
    apply_as_released(site, last := file({"a": "x", "version": "2"}, {"b": "a"}))
    count = [int(c.send("w", "count")) for _ in range(5)][-1]
    upgrade(site)
    c.wait_for_vm("w", lambda vm: vm["old_kernel"])
    assert c.keel("apply", last, yes=True, watch=0)["changes"] == []
    assert int(c.send("w", "count")) == count + 1


@released("0.2.0")
def test_a_restart_without_a_root_needs_no_room_on_an_unlisted_disk(site, tmp_path):  # noqa: F811
    root_with(tmp_path, {f"file{n}": "x" for n in range(300)}, program=BUILD / "guests/filer")
    site.keel("vm", "create", "w", "--root", tmp_path / "root", "--program", "/app", "--disk", 16)
    site.cluster.send("w", "fill /full")
    upgrade(site)
    site.cluster.keel("vm", "set", "w", kind="worker")
    site.cluster.keel("vm", "restart", "w", program="/app")
    assert site.cluster.send("w", "size /file0") == "1"


@released("0.5.0")
def test_the_python_client_copies_into_a_vm_that_had_copies_before(site, tmp_path):  # noqa: F811
    c = site.cluster
    root_with(tmp_path, {})
    site.keel("vm", "create", "w", "--root", tmp_path / "root", "--program", "/app", "--disk", 32)
    assert c.call("PUT", "/v1/vms/w/file?path=/monday", b"monday").status == 200
    upgrade(site)
    c.keel("vm", "set", "w", kind="worker")
    c.keel("vm", "restart", "w", program="/app")
    with Client(c.profile) as client:
        client.call("PUT", "/v1/vms/w/file?path=/tuesday", b"tuesday").check()
        assert client.call("GET", "/v1/vms/w/file?path=/tuesday").body == b"tuesday"


@released("0.5.0")
def test_a_worker_that_is_always_restarted_goes_back(site):  # noqa: F811
    site.keel("vm", "create", "w", "--program", STARTER, "--restart", "always", "--", "pay=a")
    site.cluster.wait_for_vm("w", lambda vm: vm["swaps_answered"] == 1)
    site.keel("vm", "restart", "w", "--program", STARTER, "--", "pay=b")
    site.cluster.wait_for_vm("w", lambda vm: vm["swaps_answered"] == 2)
    upgrade(site)
    acknowledge(site.cluster, "w")
    site.cluster.keel("vm", "restart", "w", "--back")
    site.cluster.wait_for_vm("w", lambda vm: vm["swaps_answered"] == 3)
