"""A batch from 0.5.0 passes for a worker if its VM has ever had a client."""
import time

import pytest

from open_bugs import open_bug
from test_apply import write_vms
from test_restart import REFUSED, keel
from upgrade.test_old_applies import released, root_with, upgrade
from upgrade.test_rolling import site  # noqa: F401

OPEN = open_bug("a restart after the upgrade repeats an undeclared batch", race=True)


@released("0.5.0")
@pytest.mark.parametrize("asked", [pytest.param(True, marks=OPEN), False], ids=["client", "control"])
@pytest.mark.parametrize("step", ["step6", "secret"])
def test_an_earlier_programs_client_repeats_no_batch(site, tmp_path, asked, step):  # noqa: F811
    c = site.cluster

    def file(*args, token="first-token"):
        (tmp_path / "token").write_text(token)
        return write_vms(tmp_path, name="job", **root_with(tmp_path, {}), args=list(args), up_after_s=1,
                         secrets={"TOKEN": "token"})

    site.keel("apply", file("say=report"), "--yes", "--watch", 0)
    if asked:
        c.send("job", "count")
    batch = "swap=jan", "sleep=600000"
    site.keel("apply", file(*batch), "--yes", "--watch", 0)
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1)
    upgrade(site)
    if step == "step6":
        done = keel(c, "vm", "restart", "job", "--program", "/app", "--up-after", 1)
    else:
        done = keel(c, "apply", file(*batch, token="second-token"), "--yes", "--watch", 0)
    time.sleep(1)
    assert (done.returncode, c.vm("job")["swaps_issued"]) == (REFUSED, 1)
