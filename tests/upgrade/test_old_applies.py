"""Files that an earlier release has applied mean the same after the upgrade, and none runs a job twice."""

import os
import shutil
import subprocess

import pytest

from harness import wait_for
from keel_client import Client
from test_apply import write_vms
from test_apply_jobs import payments
from test_jobs import acknowledge
from test_restart import REFUSED, keel
from upgrade.stored import after, guest, upgrade_together

RUNS, FAILS = "sleep=600000", "exit=1"


def upgrade(site):
    upgrade_together(site)
    c = site.cluster
    wait_for(lambda: all(vm["protected"] for vm in c.get("/v1/vms")["vms"]), "protection", 120)
    c.keel("host", "raise-level")


def starter(folder):
    return str(guest(folder, "starter"))


def root_with(folder, files, links={}, program="starter"):
    """Gives the keys of a file that has it."""
    shutil.rmtree(root := folder / "root", ignore_errors=True)
    root.mkdir()
    shutil.copy(guest(folder, program), root / "app")
    for name, text in files.items():
        (root / name).write_text(text)
        (root / name).chmod(0o644)
    for name, first in links.items():
        os.link(root / first, root / name)
    return {"root": "root", "program": "/app", "disk": 32}


def job(folder, payee, *ending, **keys):
    usual = {"name": "job", "program": starter(folder), "args": [f"pay={payee}", *(ending or ["exit=0"])]}
    return write_vms(folder, **usual | keys)


def apply_as_released(site, file):
    site.keel("apply", file, "--yes", "--watch", 0)


def apply(cluster, file, *options):
    return keel(cluster, "apply", file, "--yes", "--watch", 0, *options).returncode, payments(cluster)


def stacked_job(folder, month, **keys):
    return job(folder, month, kind="job", **root_with(folder, {month: month, "latest": month}) | keys)


def stacked_jobs(site, folder):
    for month in "jan", "feb":
        apply_as_released(site, stacked_job(folder, month))
        payments(site.cluster)


@after(stacked_jobs, "0.5.0", "0.6.0")
def test_a_job_whose_root_came_on_top_of_another_does_not_run_again(upgraded, tmp_path):
    def pay(month, **keys):
        return apply(upgraded.cluster, stacked_job(tmp_path, month, **keys))

    assert [pay(month) for month in ("feb", "jan")] == [(0, 2), (REFUSED, 2)]
    for paid, month in enumerate(["mar", "apr"], 3):  # After the second, the VM keeps neither old release.
        assert [pay(month, run=run) for run in (None, month)] == [(REFUSED, paid - 1), (0, paid)]
        assert [pay(old) for old in ("feb", "jan")] == [(REFUSED, paid)] * 2
    assert pay("feb", run="again") == (0, 5)


def third_job(site, folder, ending):
    c = site.cluster
    for month in "jan", "feb":
        apply_as_released(site, job(folder, month))
        payments(c)
    site.keel("vm", "restart", "job", "--program", starter(folder), "--up-after", 0, "--", "pay=mar",
              "sleep=5000", ending)
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 3 and (vm["exit"] or ending != FAILS))


@after(third_job, *((release, ending) for release in ("0.4.0", "0.5.0") for ending in (RUNS, FAILS)))
def test_a_forgotten_job_does_not_run_again_whatever_the_present_one_does(upgraded, tmp_path):
    c = upgraded.cluster
    refused = keel(c, "apply", job(tmp_path, "jan"), "--yes", "--watch", 0)
    assert (refused.returncode, c.vm("job")["swaps_issued"]) == (REFUSED, 3)
    assert "only a new `run` starts" in refused.stdout + refused.stderr


def batch_job(folder, month, rooted, **keys):
    return job(folder, month, **keys | (root_with(folder, {"batch": month}) if rooted else {}))


def two_jobs(site, folder, rooted):
    for month in "jan", "feb":
        apply_as_released(site, batch_job(folder, month, rooted))
        payments(site.cluster)


@after(two_jobs, *((release, rooted) for release in ("0.2.0", "0.3.0") for rooted in (False, True)))
def test_a_job_whose_end_no_release_recorded_does_not_run_again(upgraded, past, tmp_path):
    def file(month, **keys):
        return batch_job(tmp_path, month, *past.arguments, **keys)

    c = upgraded.cluster
    assert apply(c, file("jan"), "--no-way-back") == (REFUSED, 2)
    assert (keel(c, "vm", "restart", "job", "--back").returncode, payments(c)) == (REFUSED, 2)
    assert apply(c, file("mar", kind="job", run="mar"), "--no-way-back") == (0, 3)
    keel(c, "vm", "restart", "job", "--back")
    assert payments(c) == 3
    assert apply(c, file("jan")) == (REFUSED, 3)


def test_the_new_command_brings_a_new_batch_to_old_hosts(site, tmp_path):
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


def test_an_old_host_refuses_the_declaration_of_an_end_and_changes_nothing(site, tmp_path):
    c = site.cluster
    for version in "12":
        c.keel("apply", job(tmp_path, "", kind="worker", args=[f"say={version}"]), yes=True, watch=0)
    refused = keel(c, "vm", "set", "job", "--safe-to-end", "on-exit", "--reconciles")
    assert refused.returncode != 0 and "safe_to_end" in refused.stderr and "upgraded" in refused.stderr
    assert (c.vm("job")["program"]["release"], c.vm("job")["program"]["reconciles"]) == (2, False)
    upgrade(site)
    c.keel("vm", "set", "job", safe_to_end="on-exit")


def test_the_old_command_starts_no_job_without_a_run(site, tmp_path):
    c, command = site.cluster, [site.build / "bin/keel", "--profile", site.cluster.profile, "apply"]
    apply_as_released(site, job(tmp_path, "jan"))
    payments(c)
    upgrade(site)
    for keys, code, paid in ({}, REFUSED, 1), ({"kind": "job", "run": "feb"}, 0, 2):
        done = subprocess.run([*command, job(tmp_path, "feb", **keys), "--yes", "--watch", "0"], check=False)
        assert (done.returncode, payments(c)) == (code, paid)


def replaced_worker(site, folder):
    site.keel("vm", "create", "w", "--program", starter(folder), "--", "say=1")
    site.keel("vm", "restart", "w", "--program", starter(folder), "--kind", "worker", "--", "say=2")


@after(replaced_worker, "0.5.0", "0.6.0")
def test_a_worker_that_was_replaced_before_the_upgrade_runs_again_once_it_is_declared(upgraded):
    c = upgraded.cluster
    back = keel(c, "vm", "restart", "w", "--back")
    assert (back.returncode, c.vm("w")["state"]) == (REFUSED, "exited") and "--kind worker" in back.stderr
    c.keel("vm", "set", "w", kind="worker")
    c.wait_for_vm("w", lambda vm: vm["state"] == "running")
    assert (c.send("w", "count"), c.vm("w")["program"]["args"]) == ("1", ["say=1"])


def worker_with_secret(folder, version, token="first-token", **keys):
    (folder / "token").write_text(token)
    return write_vms(folder, name="w", program=starter(folder), args=[f"say={version}"],
                     secrets={"TOKEN": "token"}, **keys)


def quiet_worker(site, folder):
    apply_as_released(site, worker_with_secret(folder, "v1"))
    site.cluster.send("w", "do pay=alice")
    apply_as_released(site, worker_with_secret(folder, "v2"))  # It makes no swap, and gets no request.


@after(quiet_worker, "0.5.0", "0.6.0")
def test_a_quiet_worker_gets_a_new_secret_and_an_earlier_file_once_it_is_declared(upgraded, tmp_path):
    c = upgraded.cluster
    assert keel(c, "apply", worker_with_secret(tmp_path, "v2", "second-token"), "--yes").returncode == REFUSED
    acknowledge(c, "w")  # Nothing says which of its programs has paid.
    for version in "v2", "v1":
        file = worker_with_secret(tmp_path, version, "second-token", safe_to_end="between-requests")
        c.keel("apply", file, yes=True, watch=0)
    assert (c.send("w", "count"), c.vm("w")["program"]["release"]) == ("1", 4)


def kill_rollout(site, file):
    """Once it has restarted its first VM."""
    def releases():
        return {vm["program"]["release"] for vm in site.cluster.get("/v1/vms")["vms"] if vm["program"]}

    with subprocess.Popen([site.build / "bin/keel", "--profile", site.cluster.profile, "apply", file, "--yes",
                           "--watch", "600"]) as old:
        try:
            wait_for(lambda: 2 in releases(), "the first VM's restart", 120)
        finally:
            old.kill()


def linked_workers(folder, version):
    return write_vms(folder, name="w", count=2, kind="worker",
                     **root_with(folder, {"a": "x", "version": version}, {"b": "a"}))


def linked_rollout(site, folder):
    apply_as_released(site, linked_workers(folder, "1"))
    kill_rollout(site, linked_workers(folder, "2"))


@after(linked_rollout, "0.5.0")
def test_the_same_file_finishes_an_old_rollout_whose_root_has_a_hard_link(lifted, tmp_path):
    c = lifted.cluster
    assert keel(c, "apply", linked_workers(tmp_path, "3"), "--yes").returncode == REFUSED
    c.keel("apply", linked_workers(tmp_path, "2"), yes=True, watch=0)
    assert [c.vm(vm)["program"]["release"] for vm in ("w-1", "w-2")] == [2, 2]


def shops(folder, version):
    return write_vms(folder, name="shop", count=2, program=str(guest(folder, "veteran")), http=8080,
                     env={"VERSION": version})


def marks_in_labels(site, folder):
    apply_as_released(site, shops(folder, "first"))
    kill_rollout(site, shops(folder, "sound"))


@after(marks_in_labels, "0.4.0")
@pytest.mark.parametrize("then", ["abort", "repeat", "fail"])
def test_the_marks_of_an_interrupted_command_of_0_4_0_are_the_way_back(lifted, tmp_path, then):
    c = lifted.cluster
    in_the_way = keel(c, "apply", shops(tmp_path, "other"), "--yes")
    assert in_the_way.returncode == REFUSED and "an unfinished rollout" in in_the_way.stderr
    if then == "abort":
        assert c.keel("apply", abort=True, yes=True)["returned"] == ["shop-1"]
    elif then == "fail":
        keel(c, "vm", "send", "shop-1", "", "--path", "/crash")
        failed = keel(c, "apply", shops(tmp_path, "sound"), "--yes", "--watch", 0.2)
        assert "failed at shop-1" in failed.stderr
    else:
        c.keel("apply", shops(tmp_path, "sound"), yes=True, watch=0)
    left = {"VERSION": "sound" if then == "repeat" else "first"}
    assert [(vm["program"]["env"], vm["state"], vm["labels"]) for vm in map(c.vm, ("shop-1", "shop-2"))] == [
        (left, "running", {})] * 2


def worker_with_files(folder, whole, files, links={}):
    return write_vms(folder, name="w", kind="worker", whole_root=whole, **root_with(folder, files, links))


def unmade_link(site, folder, whole):
    apply_as_released(site, worker_with_files(folder, whole, {"a": "x", "b": "x", "version": "1"}))
    apply_as_released(site, worker_with_files(folder, whole, {"a": "x", "version": "2"}, {"b": "a"}))
    return [int(site.cluster.send("w", "count")) for _ in range(5)][-1]


@after(unmade_link, ("0.5.0", False), ("0.5.0", True))
def test_a_hard_link_that_was_never_made_waits_for_a_restart(upgraded, tmp_path):
    c = upgraded.cluster
    c.wait_for_vm("w", lambda vm: vm["old_kernel"])
    assert c.keel("apply", tmp_path / "vms.toml", yes=True, watch=0)["changes"] == []
    assert int(c.send("w", "count")) == upgraded.notes + 1


def unlisted_disk(site, folder):
    root_with(folder, {f"file{n}": "x" for n in range(300)}, program="filer")
    site.keel("vm", "create", "w", "--root", folder / "root", "--program", "/app", "--disk", 16)
    site.cluster.send("w", "fill /full")
    shutil.rmtree(folder / "root")


@after(unlisted_disk, "0.2.0")
def test_a_restart_without_a_root_needs_no_room_on_an_unlisted_disk(upgraded):
    c = upgraded.cluster
    c.keel("vm", "set", "w", kind="worker")
    c.keel("vm", "restart", "w", program="/app")
    assert c.send("w", "size /file0") == "1"


def unnamed_copy(site, folder):
    root_with(folder, {})
    site.keel("vm", "create", "w", "--root", folder / "root", "--program", "/app", "--disk", 32)
    assert site.cluster.call("PUT", "/v1/vms/w/file?path=/monday", b"monday").status == 200


@after(unnamed_copy, "0.5.0")
def test_the_python_client_copies_into_a_vm_that_had_copies_before(upgraded):
    c = upgraded.cluster
    c.keel("vm", "set", "w", kind="worker")
    c.keel("vm", "restart", "w", program="/app")
    with Client(c.profile) as client:
        client.call("PUT", "/v1/vms/w/file?path=/tuesday", b"tuesday").check()
        assert client.call("GET", "/v1/vms/w/file?path=/tuesday").body == b"tuesday"


def restarted_worker(site, folder):
    site.keel("vm", "create", "w", "--program", starter(folder), "--restart", "always", "--", "pay=a")
    site.cluster.wait_for_vm("w", lambda vm: vm["swaps_answered"] == 1)
    site.keel("vm", "restart", "w", "--program", starter(folder), "--", "pay=b")
    site.cluster.wait_for_vm("w", lambda vm: vm["swaps_answered"] == 2)


@after(restarted_worker, "0.5.0")
def test_a_worker_that_is_always_restarted_goes_back(upgraded):
    c = upgraded.cluster
    acknowledge(c, "w")
    c.keel("vm", "restart", "w", "--back")
    c.wait_for_vm("w", lambda vm: vm["swaps_answered"] == 3)
