# A busy service was refused a restart at a healthy bank

Found by the tester `releases`, a model. Case: `busy-service-cannot-be-restarted-or-taken-back`.

## How it showed
With eight workers and a bank of 50 ms, `vm restart` was refused each time, and taking back a bad release was slow, and once failed. 0.3.0 restarts it
in a second, but leaves swaps open that are then paid, which is worse.

## Cause
The restart waited for an instant with no open swap, and nothing told the program to stop making them.

## Fix
Once the service's requests are done, the runner refuses its kernel new swaps, as it does when too many are open, and so they wait there. The open ones
are answered, the program goes idle, and only then gets SIGTERM. The hold ends half a second later, for a handler that has swaps to make, and returns
before a kill. It also ends if the restart is refused. Kernels try again only after an outcome, so the runner gives them one that is for no swap. That works with
released kernels too.

A program with the devices leaves its outcomes to the next one, so for that it is enough that the outlets answer what was open at first.

## Cost
The restart of a service that has made swaps takes 0.1 s longer, and its swaps after SIGTERM wait for half a second. A request that keeps making swaps at a prompt bank is abandoned after its 5 s, like any other.
A program with the devices that has both a stuck request and an open swap is still refused.

## Wrong guesses
A kernel sends the swaps that are still waiting when its program ends, and so at first sent the held ones too. It now leaves out those whose callers have waited since before the SIGTERM.
Waiting only for the swaps that were open at first would end the service with later ones open, paid and missing from its books.

## Test
`test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books`, and the one after it, in tests/test_restart_ends.py.
