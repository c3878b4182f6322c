"""A former primary reports an answer when its call is already in doubt."""

import pytest

import test_http_outlets as outlets
from harness import wait_for
from https_receiver import Gate, response
from test_call_responses import check_needs_the_operators_word, resolve_as_not_sent

c, program, receiver, relay = outlets.c, outlets.program, outlets.receiver, outlets.relay


@pytest.mark.parametrize("status", [302, 403])
def test_a_late_report_proves_not_sent_only_if_it_is_of_a_refusal(c, relay, status):
    primary = c.wait_until_protected(relay.name)["primary"]
    gate = Gate(response(status, b"", "Location: /v1/receipt"))
    relay.call_and_leave(relay.place(gate), key="k")
    c.dev("pause", primary)
    c.wait_for_vm(relay.name, lambda vm: vm["calls_in_doubt"], sorted(set(c.hosts) - {primary}), timeout=60)
    gate.open()
    c.dev("heal")
    wait_for(lambda: f"the status {status}" in str(relay.calls()), "the report", 60)
    if status == 403:
        wait_for(lambda: resolve_as_not_sent(c, relay.name).returncode == 0, "the proof")
    else:
        wait_for(lambda: "may still send" not in resolve_as_not_sent(c, relay.name).stderr, "its end")
        check_needs_the_operators_word(c, relay.name)
