# Socket options were accepted and ignored, so kernel TLS sent payments in the clear

Found by a tester (a model).

**How it showed.** With `SSL_OP_ENABLE_KTLS`, a payment and its password crossed the wire unencrypted. `SO_RCVLOWAT`, `MSG_MORE` on UDP and `MSG_PEEK` with `MSG_WAITALL` cut "pay 100" to "pay 1". `TCP_INFO` read as zeros, so a client took its live connection for closed and paid again.

**Cause.** `setsockopt` stored any option, and `getsockopt` gave zeros for any that it did not know.

**Fix.** One table says of each option whether it is obeyed or only tunes, and gives Linux's default. All else gets `ENOPROTOOPT` and a line on the console. `TCP_INFO` has the true state. A peek waits for all, and `MSG_MORE` on UDP and `MSG_FASTOPEN` are refused.

**Test.** `Sockets.OptionsAndFlagsGiveLinuxsResults` and `Sockets.ThoseThatWouldDoNothingAreRefusedAndNamed`.

**Cost.** A program that cannot do without such an option now fails where it sets it. OpenSSL 3.0 asks for kernel TLS on every socket, so its programs get that line once.
