# What a service had sent was dropped when it left

**Found by** the tester `services`, a model.

In `response-before-exit-is-abandoned`, a response that ends at the close was `abandoned`, because an exit closed nothing. Now an exit with code 0 ends each open response, and those that are then whole are sent.
After any other end such a response may be cut short, so `abandoned` stays the true answer.

In `swap-is-dropped-when-its-caller-leaves`, the bank got 1,024 of 1,500 swaps, because a form that waited for room belonged to its connection. Now the outlet keeps the form when its caller leaves, once for each number, and sends it at the next outcome.

**Cost.** Such forms may take a sixteenth of the VM's memory for each outlet. Past that one is not made, its number stays free, and the console names it. [A later change](../swaps/accepted-swaps-were-dropped.md) ended that.

**Tests.** `tests/test_hasty_service.py`.
