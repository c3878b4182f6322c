"""Going back where the guest has written a file of which the earlier release has its own."""

import shutil

import pytest

from harness import wait_for
from test_apply import REFUSED, USAGE, write_vms
from test_files import PYTHON, python_root
from test_restart import STARTER, keel
from test_rollouts import running_apply
from test_root_growth import filer_root


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def write_fees(c, tmp_path):
    (tmp_path / "fees").write_text("101")
    c.keel("vm", "cp", tmp_path / "fees", "vm:/")


def with_changed_fees(c, tmp_path, *options):
    root = filer_root(tmp_path / "root")
    (root / "fees").write_text("1")
    c.keel("vm", "create", "vm", root=root, program="/filer", memory=16, disk=64, kind="worker")
    (root / "fees").write_text("100")
    c.keel("vm", "restart", "vm", *options, root=root, program="/filer")
    c.send("vm", "take /parting")
    write_fees(c, tmp_path)


@pytest.mark.parametrize("rehearsal", [[], ["--up-after", 0]], ids=["rehearsed", "unrehearsed"])
@pytest.mark.parametrize("choice, fees", [("--overwrite", "1"), ("--keep", "101")])
def test_it_ends_nothing_until_the_operator_has_chosen(c, tmp_path, rehearsal, choice, fees):
    with_changed_fees(c, tmp_path, *rehearsal)
    for options in [], [choice, "/other"]:
        refused = keel(c, "vm", "restart", "vm", "--back", *options)
        assert refused.returncode == REFUSED and "its own /fees" in refused.stderr
    assert (c.vm("vm")["program"]["release"], c.send("vm", "read /fees")) == (2, "101")
    assert c.call("GET", "/v1/vms/vm/file?path=/parting").status == 404  # It has had no SIGTERM.

    c.keel("vm", "restart", "vm", "--back", choice, "/fees")
    assert (c.vm("vm")["program"]["release"], c.send("vm", "read /fees")) == (1, fees)
    c.keel("vm", "restart", "vm", "--back")
    assert c.send("vm", "read /fees") == "101"
    # A choice is for one restart.
    assert keel(c, "vm", "restart", "vm", "--back").returncode == REFUSED


@pytest.mark.parametrize("declared", [[], ["--safe-to-end", "on-exit"]], ids=["job", "on-exit"])
def test_a_repeat_with_a_choice_runs_no_finished_program(c, tmp_path, declared):
    shutil.copy(STARTER, root := filer_root(tmp_path / "root"))
    c.keel("vm", "create", "vm", "--root", root, "--program", "/starter", *declared, "--", "pay=a", "exit=0")
    c.wait_for_vm("vm", lambda vm: vm["state"] == "exited")
    c.keel("vm", "restart", "vm", "--program", "/filer", "--kind", "worker", "--")
    for _ in range(2):
        c.keel("vm", "restart", "vm", release=1, keep="/data")
        assert c.wait_for_vm("vm", lambda vm: vm["state"] == "exited")["swaps_issued"] == 1


def test_choices_that_make_no_sense_are_refused(c, tmp_path):
    with_changed_fees(c, tmp_path)
    c.keel("vm", "create", "plain", program=STARTER, kind="worker")
    for options in (["vm", "--back", "--keep", "fees"],
                    ["vm", "--back", "--keep", "/fees", "--overwrite", "/fees"],
                    ["vm", "--back", "--keep", "/a\no/fees"],
                    ["vm", "--program", "/filer", "--keep", "/fees"],
                    ["plain", "--release", 1, "--keep", "/fees"]):
        assert keel(c, "vm", "restart", *options).returncode == USAGE
    assert c.send("vm", "read /fees") == "101"


def test_a_file_that_is_written_at_sigterm_undoes_going_back(c, tmp_path):
    shutil.copy(STARTER, root := filer_root(tmp_path / "root"))
    (root / "parting").write_text("shipped")
    c.keel("vm", "create", "vm", root=root, program="/starter", memory=16, disk=64, kind="worker")
    (root / "parting").unlink()
    c.keel("vm", "restart", "vm", root=root, whole_root=True, program="/filer")
    failed = keel(c, "vm", "restart", "vm", "--back")
    assert failed.returncode == REFUSED and "its own /parting" in failed.stderr
    assert (c.vm("vm")["program"]["release"], c.send("vm", "size /parting")) == (2, "1")


@pytest.mark.parametrize("policy", ["never", "always"])
def test_a_release_whose_failed_successor_wrote_its_file_stays_down(c, tmp_path, policy):
    root = filer_root(python_root(tmp_path / "root"))
    (root / "fees").write_text("1")
    c.keel("vm", "create", "vm", root=root, program="/filer", memory=64, kind="worker", restart=policy)
    (root / "fees").write_text("100")
    # It passes its rehearsal, which comes before the old program's SIGTERM.
    script = "import os; os.write(os.open('/fees', os.O_WRONLY), b'101'); "
    script += "os._exit(os.path.exists('/parting'))"
    failed = keel(c, "vm", "restart", "vm", "--root", root, "--program", PYTHON, "--up-after", 60, "--", "-c",
                  script)
    assert failed.returncode == REFUSED and "started afresh, and exited" in failed.stderr
    tries = 2 if policy == "always" else 0
    c.wait_for_vm("vm", lambda vm: vm["state"] == "exited" and vm["program"]["restarts"] >= tries)
    assert "its own /fees" in c.keel("vm", "logs", "vm")["console"]
    c.keel("vm", "restart", "vm", release=1, overwrite="/fees")
    assert c.send("vm", "read /fees") == "1"


def test_a_rollout_names_the_file_that_keeps_it_from_going_back(c, tmp_path):
    root = filer_root(tmp_path / "root")
    file = write_vms(tmp_path, name="vm", root=str(root), program="/filer", memory=16, disk=64, kind="worker")
    (root / "fees").write_text("1")
    c.keel("apply", file, watch=0)
    (root / "fees").write_text("100")
    with running_apply(c, file, "--watch", "600"):
        wait_for(lambda: c.send("vm", "read /fees") == "100", "the new release")
    write_fees(c, tmp_path)
    done = keel(c, "apply", "--abort", "--yes")
    assert (done.returncode, c.vm("vm")["program"]["release"]) == (1, 2) and "/fees" in done.stderr
    c.keel("vm", "restart", "vm", back=True, overwrite="/fees")
    assert c.send("vm", "read /fees") == "1"
