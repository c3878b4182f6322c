# A revoked payment was made as a cut healed

Found by its developers, who are models.

## How it showed
Once, in a full run of the tests. Two hosts of five were cut off, a client was revoked, and 3.2 s later it sent a payment to one of the two. The cut
healed half a second after that. The client got a refusal or lost its connection, and the payment was made.

## Cause
A host without the lease store takes a request once it has compared lists with most of all hosts, and "all" is those that it has heard of. That lags a join by up to 90 s, and for good
behind a cut. Two hosts that know only one other are a majority. They pass the request on, and the primary checked only the host that sent it.
`keel cert revoke` counted by its own, longer list, and so exited with 0.

That path pays every time in the new test. It is not proved to be the one that the failed run took: that run's logs are gone, and in 12 fresh starts the pair knew all five hosts.
A stalled write to the lease store would look the same. In both, the primary knew of the revocation.

## Fix
A forwarded request carries its certificate's serial number and time of issue, and the host that receives it checks them against its own list.
An operator's change need not pass a primary, so the command also exits with 5 whenever two hosts are silent: nobody else can know which hosts they have heard of.
Having each host record that in the lease store would keep the 0 for a dead rack. It needs a new record, and leaves out a host's old record of a VM.

## Cost
About 45 bytes and one mutex for each forwarded request. The command exits with 5 while two hosts are down, until they return or are removed. A host of 0.3.0 neither sends the fields nor checks them.

## Test
In tests/test_revocation.py, `test_a_pair_that_has_heard_of_few_hosts_gets_no_revoked_payment_past_the_primary` and `test_the_command_does_not_succeed_while_any_two_hosts_are_silent`.
The test that first failed is `test_a_pair_that_is_cut_off_keeps_no_revoked_payment_for_later`.
