"""A worker that has had no request passes for a batch. The controls run on 0.5.0."""
import pytest

from open_bugs import open_bug
from test_apply import write_vms
from test_restart import STARTER
from upgrade.test_old_applies import released, upgrade
from upgrade.test_rolling import site  # noqa: F401

OPEN = open_bug("a quiet worker is refused a new secret or an earlier file", race=True)


@released("0.5.0")
@pytest.mark.parametrize("new", [pytest.param(True, marks=OPEN), False], ids=["0.6.0", "control"])
@pytest.mark.parametrize("change", ["secret", "revert"])
def test_a_worker_that_pays_only_when_asked_is_no_batch(site, tmp_path, new, change):  # noqa: F811
    c = site.cluster

    def apply(version, token="first-token"):
        (tmp_path / "token").write_text(token)
        file = write_vms(tmp_path, name="w", program=str(STARTER), args=[f"say={version}", "save-on-term"],
                         disk=8, up_after_s=1, secrets={"TOKEN": "token"})
        (c if new else site).keel("apply", file, "--yes", "--watch", 0)

    if new:
        upgrade(site)
    apply("v1")
    c.send("w", "do swap=alice")
    apply("v2")  # It makes no swap, and gets no request.
    if change == "secret":
        apply("v2", "second-token")
    else:
        apply("v3")
        c.send("w", "count")
        apply("v2")
    assert c.vm("w")["state"] == "running"
