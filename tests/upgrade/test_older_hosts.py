"""What a host of 0.3.0 cannot know is not guessed."""

import itertools

import pytest

from harness import BUILD, CommandFailed, wait_for
from upgrade.servers import H1, H2, H3, H4, HOSTS
from upgrade.test_rolling import site  # noqa: F401

pytestmark = pytest.mark.parametrize("site", ["0.3.0"], indirect=True)


def test_a_paused_vm_is_not_deleted_on_the_word_of_a_host_that_cannot_say_what_it_owes(site):  # noqa: F811
    site.cluster.create_vm("teller", hosts=[H1, H2, H3])
    site.crash(H1, H2, H3)
    site.cluster.wait_for_vm("teller", lambda vm: vm["state"] == "paused", via=[H4])
    with pytest.raises(CommandFailed, match="--accept-loss"):
        site.cluster.keel("vm", "delete", "teller")
    site.start(H1, H2, H3)


def test_no_swap_is_kept_for_a_trace_while_an_older_host_could_miss_its_refusal(site):  # noqa: F811
    numbers = itertools.count(1)

    def kept():
        number = next(numbers)
        site.cluster.call("PUT", f"/v1/vms/teller/inbox/east/{number}", f"settle key{number} paid".encode())
        return site.cluster.keel("trace", "teller", "east", number)["swaps"]
    for host in HOSTS:
        site.stop(host)
    site.build = BUILD
    site.start(*HOSTS)
    assert all(site.await_start(host) for host in HOSTS)
    site.cluster.create_vm("teller")
    assert kept() == []
    site.cluster.keel("host", "raise-level")
    wait_for(kept, "the level to reach the primary")
