# A program was killed while it waited for an outlet

**Found by** a tester (a model). Cases: `a-waiting-call-uses-up-the-grace`, `restart-kills-a-program-that-waits-for-an-https-bank`,
`a-slow-banks-silence-uses-up-the-grace`, `restart-holds-back-the-closing-swaps`.

**How it showed.** A service that makes its confirmed payments at SIGTERM lost most of them, and the restart exited with 0.

**Cause.** The grace stood still only for swaps, and only for a silence that began within it. Swaps were also held back for a second after SIGTERM.

**Fix.** The grace stands still whenever `pending_outputs` has an outlet that is awaited, and nothing is held back during it. An outlet is silent only
0.4 s after its latest answer, so a program that ignores SIGTERM still uses its grace up. Two VMs that call each other as they close could then wait
for each other for ever. So a restart shows that it is about to end its program, asks its callees, and goes on serving while one of them is ending.

At first a GET that the program gave up counted as a sign of life from the outlet (`timed-out-pings-use-up-the-grace`). It now counts as silence.
The case still failed, since its bank answers reads again 5 s before it answers the payment. So no read now ends the silence of a call that has an effect.

**What that fix broke.** A long poll stopped the grace too (`a-long-poll-stops-the-grace`), so a program that ignored SIGTERM used only 0.4 s of it for each poll. Now a read that renews one which
was answered late is not silence until it takes longer still. Leaving out all reads, or those from before SIGTERM, was considered. Either would kill a program that must read from a silent bank before it pays.

**What remains, and why.** A poll that is never answered still stops the grace. Take a program that ignores SIGTERM with one GET open, and one that waits for the same GET in order to make a confirmed payment.
Until the answer comes they make the same system calls, and their receivers send the same bytes. Killing the first kills the second, which loses a payment, while a restart that waits loses nothing.
`test_the_grace_stands_still_for_a_read_on_which_a_confirmed_payment_waits` is the second.

**Cost.** A restart waits for as long as a bank or a callee is away, unless another with `--finish-within` takes its place.

**Test.** tests/test_pending_output.py.
