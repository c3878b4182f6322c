# A request that was passed on late paid again in a new VM

The probes and eras below are those of 0.4.0. [Ids and floors](../../decisions/calls/a-request-names-its-vm.md) have replaced them.

Found by the tester `witness`, a model. Case: `a-held-request-pays-again-in-a-new-vm`.

## How it showed
Plain HTTP clients timed out at a host with a bad link, closed, and got 200 elsewhere. The VM was deleted and made again. When the link healed, the
new VM paid the same invoices.

## Cause
A forwarded request named its VM only by name, and its host went on trying for 15 s after the caller had left.

## Fix
A forwarded request carries the id of the VM that its host meant. A primary of a later VM declines it and sends the new record, so a caller that is
still waiting is served. No request is tried again once its caller has left. A primary older than 0.4.0 ignores the id.

## The hop from the client, and a forget
The tester `gates`, a model too, showed the same on the hop from the client (`a-closed-request-pays-in-the-next-vm`): a link that returns delivers a request ahead of its caller's close.
It also showed it after `vm forget`, which no id prevents. By reading, so did the hop between hosts.

The inbox knows a repeat only within an *era*, in which its VM is not made again and forgets no client. Each host remembers when it learned of a VM's present era, and passes a request on only if its caller
was still there after that. It was if the connection's last answer is later, or is under 200 ms old, so that TCP cannot have tried again. Otherwise the host sends a TLS key update, which an open socket acknowledges and a closed one resets.
A forwarded request names its era, by generation and count of forgets. A primary declines any other, and the first host asks its caller again.

| Idea | Why not |
|---|---|
| Probe every quiet connection, as for an operator's change | Each sparse request would wait for a delayed acknowledgement |
| Send the request's age, for the primary to judge | It leaves out the time on the link between the hosts |
| Keep the count in the VM's state, so that a move ends no era | An older holder would not raise it, and a failover can take it back |

## Cost
One system call for each try after the first. A request that waits through a failover is dropped if its caller gives up.
A quiet connection's request waits about 50 ms and a round trip, once for each VM and era. A primary older than 0.4.0 reports no forgets, and behind a proxy only the proxy is asked.

## Test
`Disaster.ARequestThatALinkDelaysDoesNotRunInTheNextVmOfItsName` and `Disaster.ARequestThatALinkDelaysDoesNotRunAfterItsClientIsForgotten`. In tests/test_calls.py,
`test_a_request_whose_caller_has_left_does_not_run_in_the_next_vm_of_its_name`, `test_a_closed_request_that_a_link_delivers_late_does_not_run_in_the_next_vm_of_its_name`
and `test_a_forget_lets_no_closed_request_run_again_and_turns_no_open_one_away`.

**Found afterwards** by the tester `crowds`, a model, with `forgets-starve-other-clients`. Any forget began a new era, so a loop of them kept every other client of a distant host out for as long as it ran.
The primary now knows which of 1,024 groups of names each forget was in, and only a request of that group goes round again. `Disaster.ForgettingOtherClientsHoldsNoRequestUp` shows it.

## A primary of 0.3.0
It reports no forgets, so a new host in front of it probes every connection that has been quiet for 200 ms. That costs such a request about 50 ms, until that primary is upgraded.
A request that is delayed *between* the two hosts is already on its way to released code, which runs whatever arrives. No later release can change that.
`test_a_late_request_does_not_run_again_after_an_old_primary_forgets` in tests/upgrade/test_older_hosts.py has both hops, and the second is expected to fail.

## Why the proxy stays
Take two runs in which a request crosses a proxy just after a forget. In one it was sent before, and its caller has closed, but the close is still on the link. In the other a caller has just sent it, and waits.
The host gets the same bytes at the same times, and the proxy's kernel answers each probe. A plain client sends nothing while it waits: TLS lets it put off its answer to a key update until its next write.
So the host runs both or refuses both, and the second is what a forget is for. Refusing once, so that a live caller comes again, would turn sound requests away after every forget and failover, and
shows nothing where the proxy ends TLS. Only the request can tell the two apart, as `Keel-Vm-Id` does for a VM that is made again.
`test_a_closed_request_that_a_proxy_delivers_late_does_not_run_after_its_client_is_forgotten` in tests/test_calls.py is expected to fail, as is `test_a_closed_request_that_a_proxy_delivers_late_does_not_run_in_the_next_vm`.
