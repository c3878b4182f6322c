"""No batch or job that began before an upgrade is begun again after it."""

import io
import itertools
import os
import shutil
import tarfile

import pytest

from harness import wait_for
from test_apply import write_vms
from test_apply_jobs import payments, restart
from test_jobs import acknowledge
from test_restart import REFUSED, STARTER, keel
from test_root_growth import filer_root
from upgrade.test_old_applies import released, root_with, upgrade
from upgrade.test_old_roots import upgrade_together
from upgrade.test_rolling import PLACES, site  # noqa: F401


@pytest.mark.parametrize("policy", ["never", "on-failure"])
@pytest.mark.parametrize("site", ["0.4.0"], indirect=True)
def test_what_may_be_a_batch_is_restarted_only_once_it_is_declared_and_acknowledged(
        site, tmp_path, policy):  # noqa: F811
    c = site.cluster
    shutil.copy(STARTER, root := filer_root(tmp_path / "root"))
    program = ["vm", "--program", "/starter", "--up-after", 0.1]
    site.keel("vm", "create", *program, "--root", root, "--disk", 32, "--restart", policy, *PLACES, "--",
              "pay=alice", "sleep=600000")
    c.wait_for_vm("vm", lambda vm: vm["swaps_answered"] == 1)
    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    c.keel("host", "raise-level")
    c.wait_for_vm("vm", lambda vm: vm["old_kernel"])
    refused = keel(c, "vm", "restart", *program)
    assert (refused.returncode, c.vm("vm")["swaps_issued"]) == (REFUSED, 1)
    assert ("--kind" if policy == "never" else "--safe-to-end") in refused.stderr
    wait_for(lambda: keel(c, "vm", "set", "vm", "--kind", "worker").returncode == 0, "the declaration")
    assert (keel(c, "vm", "restart", *program).returncode, c.vm("vm")["swaps_issued"]) == (REFUSED, 1)
    acknowledge(c, "vm")
    c.keel("vm", "restart", *program)


@released("0.5.0", "0.6.0")
@pytest.mark.parametrize("asked", [True, False], ids=["client", "no client"])
def test_an_earlier_programs_client_repeats_no_batch(site, tmp_path, asked):  # noqa: F811
    def file(*args, token="first-token"):
        (tmp_path / "token").write_text(token)
        return write_vms(tmp_path, name="job", **root_with(tmp_path, {}), args=list(args), up_after_s=1,
                         secrets={"TOKEN": "token"})

    c, batch = site.cluster, ("pay=jan", "sleep=600000")
    site.keel("apply", file("say=report"), "--yes", "--watch", 0)
    if asked:
        c.send("job", "count")
    site.keel("apply", file(*batch), "--yes", "--watch", 0)
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1)
    upgrade(site)
    for command in (["vm", "restart", "job", "--program", "/app", "--up-after", 1],
                    ["apply", file(*batch, token="second-token"), "--yes", "--watch", 0]):
        done = keel(c, *command)
        vm = c.vm("job")
        assert (done.returncode, vm["swaps_issued"], vm["program"]["release"]) == (REFUSED, 1, 2)
        assert "counts as a job" in done.stderr


@pytest.mark.parametrize("months", [["jan", "feb"], ["jan", "feb", "mar"]], ids=["kept", "forgotten"])
@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_job_that_ran_before_the_upgrade_does_not_run_again(site, tmp_path, months):  # noqa: F811
    def file(month, **keys):
        return write_vms(tmp_path, name="job", program=str(STARTER), kind="job",
                         args=[f"pay={month}", "exit=0"], **keys)

    def apply(month, **keys):
        before = payments(c)
        return keel(c, "apply", file(month, **keys), "--yes", "--watch", 0).returncode, payments(c) - before

    c = site.cluster
    for month in months:
        site.keel("apply", file(month), "--yes", "--watch", 0)
        payments(c)
    upgrade_together(site)
    c.wait_for_vm("job", lambda vm: vm["state"] == "exited" and vm["protected"], timeout=120)
    c.keel("host", "raise-level")
    assert apply("jan") == (REFUSED, 0)
    assert apply("apr", run="apr") == (0, 1)
    assert [apply("may"), apply("may", run="may")] == [(REFUSED, 0), (0, 1)]


def repeat_after_the_upgrade(site, root, times):  # noqa: F811
    c = site.cluster
    root.mkdir()
    shutil.copy(STARTER, root / "app")
    site.keel("vm", "create", "job", "--root", root, "--program", "/app", "--disk", 32, "--kind", "job",
              *PLACES, "--", "pay=alice", "exit=0")
    payments(c)
    (root / "batch").write_text("february")
    os.utime(root / "batch", (1, 1))
    first = restart(c, root, "february")
    upgrade_together(site)
    c.wait_for_vm("job", lambda vm: vm["state"] == "exited" and vm["protected"], timeout=120)
    c.keel("host", "raise-level")
    os.utime(root / "batch", times)
    return [first, restart(c, root, "february")]


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_restart_from_before_the_upgrade_is_recognised(site, tmp_path):  # noqa: F811
    assert repeat_after_the_upgrade(site, tmp_path / "root", (1, 1)) == [(200, 2)] * 2


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_restart_from_before_the_upgrade_is_recognised_with_other_times(site, tmp_path):  # noqa: F811
    assert repeat_after_the_upgrade(site, tmp_path / "root", (2, 2)) == [(200, 2)] * 2


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_restart_that_may_be_from_before_the_upgrade_needs_a_run(site, tmp_path):  # noqa: F811
    def pay(month, time, name=None):
        (root / "batch").write_text(month)
        os.utime(root / "batch", (time, time))
        return restart(c, root, name or month)

    c = site.cluster
    (root := tmp_path / "root").mkdir()
    shutil.copy(STARTER, root / "app")
    site.keel("vm", "create", "job", "--root", root, "--program", "/app", "--disk", 32, "--kind", "job",
              *PLACES, "--", "pay=alice", "exit=0")
    payments(c)
    assert [pay(month, 1) for month in ("feb", "mar", "apr")] == [(200, 2), (200, 3), (200, 4)]
    upgrade_together(site)
    c.wait_for_vm("job", lambda vm: vm["state"] == "exited" and vm["protected"], timeout=120)
    assert [pay("feb", 2), pay("apr", 2)] == [(409, 4), (200, 4)]
    c.keel("host", "raise-level")
    assert pay("feb", 3) == (409, 4)
    assert [pay(month, 3, f"{month}&run={month}") for month in ("may", "jun")] == [(200, 5), (200, 6)]
    # The VM no longer keeps their releases.
    assert [pay("mar", 4), pay("apr", 4), pay("jul", 4, "apr")] == [(200, 6), (200, 6), (409, 6)]


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_workers_restart_from_long_before_the_upgrade_is_not_made_again(site, tmp_path):  # noqa: F811
    def deploy(version, time, more=""):
        (root / "version").write_text(version)
        os.utime(root / "version", (time, time))
        with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
            tar.add(root, ".")
        return c.call("POST", f"/v1/vms/vm/restart?program=/filer&request={version}{more}",
                      archive.getvalue(), patience=60, timeout=120).status

    c, root = site.cluster, filer_root(tmp_path / "root")
    site.keel("vm", "create", "vm", "--root", root, "--program", "/filer", "--disk", 32, "--kind", "worker",
              *PLACES)
    for version in "123":
        deploy(version, 1)
    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    assert [deploy("1", 2), c.send("vm", "read /version")] == [409, "3"]
    upgrade(site)
    assert [deploy("1", 2), deploy("4", 2), c.send("vm", "read /version")] == [409, 409, "3"]

    def is_remembered():  # Not before the primary has heard of the new level, a moment after the command.
        assert deploy(f"4.{next(tries)}", 2, "&old_restarts_settled=true") == 200
        return deploy("5", 2) == 200

    tries = itertools.count()
    wait_for(is_remembered, "a restart that needs no confirmation")
    assert [deploy("6", 2), deploy("5", 3), c.send("vm", "read /version")] == [200, 200, "6"]
