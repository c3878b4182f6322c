# `keel vm send` gave wrong exit codes

**Found by** the tester clients, a model. Cases: `vm-send-exits-refused-for-a-payment-that-was-made`,
`a-repeated-vm-send-says-nothing-was-done`, `known-d2-vm-send-exits-0-on-keels-own-502`.

**How it showed.** It exited 3 for a paid request that was abandoned or too old, 4 for a repeat of a paid one while the hosts were down, and
0 for Keel's own 502.

**Cause.** The default exit code was "refused", and each command spoke only for its own attempts.

**Fix.** The codes that prove that nothing ran are listed, and the others give 5. With `--number`, a refusal that time can change gives 5.
So does a reply with `Keel-Error`, which is still printed.

**Cost.** A script that numbers its own first tries gets 5 where it got 3 or 4.

**Test.** `test_vm_send_says_neither_done_nor_refused_of_what_may_have_run` in tests/test_calls.py.
