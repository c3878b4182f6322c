# A program that its host held back counted as up

Seen once by a developer, a model, on an overloaded machine: `test_a_program_that_is_never_up_fails_and_the_old_one_goes_on[large]` exited with 0 for a
program that fills 100 MiB and aborts.

## Cause
A program is up after 8 s, and those were counted on the host's clock. That runs while the guest waits for a processor, for pages or for its replicas.
Slow disks repeat the failure at will.

## Fix
The time counts only while the runner uses a processor, or the guest sleeps of its own will. That holds in a rehearsal too.

## Cost
On a busy host, a program that computes and never asks for input takes longer to be up.

## Test
`test_time_for_which_its_hosts_hold_a_program_back_does_not_make_it_up` in tests/test_restart_ends.py.
