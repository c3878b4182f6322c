"""The restart that an upgrade asks for does not begin an unfinished batch again."""

import shutil

import pytest

from harness import wait_for
from test_restart import REFUSED, STARTER, keel
from test_root_growth import filer_root
from upgrade.test_old_roots import upgrade_together
from upgrade.test_rolling import PLACES, site  # noqa: F401


@pytest.mark.parametrize("site", ["0.4.0"], indirect=True)
def test_what_may_be_a_batch_is_restarted_only_once_it_has_a_kind(site, tmp_path):  # noqa: F811
    c = site.cluster
    shutil.copy(STARTER, root := filer_root(tmp_path / "root"))
    program = ["vm", "--program", "/starter", "--up-after", 0.1]
    site.keel("vm", "create", *program, "--root", root, "--disk", 32, *PLACES, "--",
              "swap=alice", "sleep=600000")
    c.wait_for_vm("vm", lambda vm: vm["swaps_answered"] == 1)
    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    c.keel("host", "raise-level")
    c.wait_for_vm("vm", lambda vm: vm["old_kernel"])
    refused = keel(c, "vm", "restart", *program)
    assert (refused.returncode, c.vm("vm")["swaps_issued"]) == (REFUSED, 1) and "--kind" in refused.stderr
    wait_for(lambda: keel(c, "vm", "set", "vm", "--kind", "worker").returncode == 0, "the declaration")
    c.keel("vm", "restart", *program)
