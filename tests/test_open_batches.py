"""A batch to which its VM went back passes for a worker."""
import time

import pytest

from open_bugs import open_bug
from test_apply import REFUSED, c, declare  # noqa: F401
from test_apply_jobs import job  # noqa: F401
from test_restart import keel

OPEN = open_bug("after going back to an undeclared batch, apply runs it again", race=True)


@pytest.mark.parametrize("asked", [pytest.param(True, marks=OPEN), False], ids=["client", "control"])
def test_a_batch_to_which_the_vm_went_back_does_not_pay_again(c, job, asked):  # noqa: F811
    def apply(*args):
        return keel(c, "apply", job(args=list(args), disk=8, up_after_s=1), "--yes", "--watch", 0).returncode

    assert apply("swap=jan", "save-on-term") == 0
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1)
    assert apply("say=report") == 0
    if asked:
        c.send("job", "count")
    assert "was not run again" in keel(c, "vm", "restart", "job", "--back").stderr
    assert apply("say=report") == 0
    code = apply("swap=jan", "save-on-term")
    time.sleep(1)
    assert (code, c.vm("job")["swaps_issued"]) == (REFUSED, 1)
