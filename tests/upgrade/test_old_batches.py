"""No batch or job that began before an upgrade is begun again after it."""

import io
import tarfile

import pytest

from harness import BUILD
from test_apply import write_vms
from test_apply_jobs import payments
from test_jobs import acknowledge
from test_restart import REFUSED, keel
from upgrade.servers import HOSTS, PLACES
from upgrade.stored import after
from upgrade.test_old_applies import apply_as_released, job, root_with
from upgrade.test_rolling import Operator

PROGRAM = ("--program", "/app", "--up-after", 0.1)
BATCH = ("pay=jan", "sleep=600000")


def perhaps_a_batch(site, folder, policy):
    root_with(folder, {})
    site.keel("vm", "create", "vm", *PROGRAM, "--root", folder / "root", "--disk", 32, "--restart", policy,
              *PLACES, "--", *BATCH)
    site.cluster.wait_for_vm("vm", lambda vm: vm["swaps_answered"] == 1)


@after(perhaps_a_batch, ("0.4.0", "never"), ("0.4.0", "on-failure"))
def test_what_may_be_a_batch_is_restarted_only_once_it_is_declared_and_acknowledged(upgraded, past):
    c, restart = upgraded.cluster, ("vm", "restart", "vm", *PROGRAM)
    c.wait_for_vm("vm", lambda vm: vm["old_kernel"])
    refused = keel(c, *restart)
    assert (refused.returncode, c.vm("vm")["swaps_issued"]) == (REFUSED, 1)
    assert ("--kind" if past.arguments == ("never",) else "--safe-to-end") in refused.stderr
    c.keel("vm", "set", "vm", kind="worker")
    assert (keel(c, *restart).returncode, c.vm("vm")["swaps_issued"]) == (REFUSED, 1)
    acknowledge(c, "vm")
    c.keel(*restart)


def with_secret(folder, *args, token="first-token"):
    (folder / "token").write_text(token)
    return write_vms(folder, name="job", **root_with(folder, {}), args=list(args), up_after_s=1,
                     secrets={"TOKEN": "token"})


def batch_after_report(site, folder, asked):
    apply_as_released(site, with_secret(folder, "say=report"))
    if asked:
        site.cluster.send("job", "count")
    apply_as_released(site, with_secret(folder, *BATCH))
    site.cluster.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1)


@after(batch_after_report, *((release, asked) for release in ("0.5.0", "0.6.0") for asked in (True, False)))
def test_an_earlier_programs_client_repeats_no_batch(upgraded, tmp_path):
    c = upgraded.cluster
    for command in (["vm", "restart", "job", "--program", "/app", "--up-after", 1],
                    ["apply", with_secret(tmp_path, *BATCH, token="second-token"), "--yes", "--watch", 0]):
        done = keel(c, *command)
        vm = c.vm("job")
        assert (done.returncode, vm["swaps_issued"], vm["program"]["release"]) == (REFUSED, 1, 2)
        assert "counts as a job" in done.stderr


def declared_jobs(site, folder, *months):
    for month in months:
        apply_as_released(site, job(folder, month, kind="job"))
        payments(site.cluster)


@after(declared_jobs, ("0.5.0", "jan", "feb"), ("0.5.0", "jan", "feb", "mar"))
def test_a_job_that_ran_before_the_upgrade_does_not_run_again(upgraded, tmp_path):
    def apply(month, **keys):
        before, file = payments(c), job(tmp_path, month, kind="job", **keys)
        return keel(c, "apply", file, "--yes", "--watch", 0).returncode, payments(c) - before

    c = upgraded.cluster
    assert apply("jan") == (REFUSED, 0)
    assert apply("apr", run="apr") == (0, 1)
    assert [apply("may"), apply("may", run="may")] == [(REFUSED, 0), (0, 1)]


def restart(c, folder, vm, batch, time, request):
    """With an archive whose bytes depend only on the batch and the time."""
    (folder / "root/batch").write_text(batch)
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w", format=tarfile.USTAR_FORMAT) as tar:
        for name, mode in ("app", 0o755), ("batch", 0o644):
            content, entry = (folder / "root" / name).read_bytes(), tarfile.TarInfo(name)
            entry.size, entry.mode, entry.mtime = len(content), mode, time
            tar.addfile(entry, io.BytesIO(content))
    return c.call("POST", f"/v1/vms/{vm}/restart?program=/app&request={request}", archive.getvalue(),
                  patience=60, timeout=120).status


def pay(c, folder, month, time, request=None):
    return restart(c, folder, "job", month, time, request or month), payments(c)


def named_restarts(site, folder, *months):
    c = site.cluster
    root_with(folder, {})
    site.keel("vm", "create", "job", "--root", folder / "root", "--program", "/app", "--disk", 32, "--kind",
              "job", *PLACES, "--", "pay=alice", "exit=0")
    payments(c)
    assert [pay(c, folder, month, 1) for month in months] == [(200, n + 2) for n in range(len(months))]


@after(named_restarts, ("0.5.0", "feb"))
@pytest.mark.parametrize("time", [1, 2], ids=["same times", "other times"])
def test_a_restart_from_before_the_upgrade_is_recognised(upgraded, tmp_path, time):
    assert pay(upgraded.cluster, tmp_path, "feb", time) == (200, 2)


@after(named_restarts, ("0.5.0", "feb", "mar", "apr"))
def test_a_restart_that_may_be_from_before_the_upgrade_needs_a_run(lifted, tmp_path):
    def again(month, time, request=None):
        return pay(lifted.cluster, tmp_path, month, time, request)

    assert [again("feb", 2), again("apr", 2)] == [(409, 4), (200, 4)]
    lifted.cluster.keel("host", "raise-level")
    assert again("feb", 3) == (409, 4)
    assert [again(month, 3, f"{month}&run={month}") for month in ("may", "jun")] == [(200, 5), (200, 6)]
    # The VM no longer keeps their releases.
    assert [again("mar", 4), again("apr", 4), again("jul", 4, "apr")] == [(200, 6), (200, 6), (409, 6)]


def deployed_worker(site, folder):
    root_with(folder, {}, program="filer")
    site.keel("vm", "create", "vm", "--root", folder / "root", "--program", "/app", "--disk", 32, "--kind",
              "worker", *PLACES)
    assert [restart(site.cluster, folder, "vm", version, 1, version) for version in "123"] == [200] * 3


@after(deployed_worker, "0.5.0")
def test_a_workers_restart_from_long_before_the_upgrade_is_not_made_again(lifted, tmp_path):
    def deploy(version, time, more=""):
        return restart(c, tmp_path, "vm", version, time, version + more)

    c = lifted.cluster
    assert [deploy("1", 2), c.send("vm", "read /batch")] == [409, "3"]
    c.keel("host", "raise-level")
    assert [deploy("1", 2), deploy("4", 2), c.send("vm", "read /batch")] == [409, 409, "3"]
    assert [deploy("4", 2, "&old_restarts_settled=true"), deploy("5", 2)] == [200, 200]
    assert [deploy("6", 2), deploy("5", 3), c.send("vm", "read /batch")] == [200, 200, "6"]


@pytest.mark.parametrize("site", ["0.6.0"], indirect=True)
def test_a_restart_from_before_the_upgrade_does_not_go_back_into_a_batch(site):
    c, program = site.cluster, ("--program", BUILD / "guests/starter", "--up-after", 0)
    site.keel("vm", "create", "vm", *program, *PLACES, "--", *BATCH)
    c.wait_for_vm("vm", lambda vm: vm["swaps_answered"] == 1)
    site.keel("vm", "stop", "vm")
    site.keel("vm", "restart", "vm", *program, "--http", 8080, "--kill", "--reconciles", "--", "exit=1")
    for host in HOSTS:
        Operator(site).install(host, BUILD)
    c.keel("host", "raise-level")
    c.keel("vm", "start", "vm", no_wait=True)
    vm = c.wait_for_vm("vm", lambda now: now["restart_failure"])
    assert (vm["state"], vm["swaps_issued"], vm["program"]["release"]) == ("exited", 1, 1)
