# sendmmsg sent only its first message

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A program gave eight instructions to one blocking `sendmmsg`, and checked only for an error. One was booked.

**Cause.** The call was written for glibc's resolver, which loops on the count. Linux returns a short count only after an error, a signal or a timeout.

**Fix.** The call loops. A blocked call starts again from its top, so its progress now has the number of messages beside the bytes of the present one. As on Linux, a message that is cut is the last, and an error is reported only if none was sent. A running guest keeps its kernel until its next restart.

**Test.** `AsOnLinux.ABatchOfMessagesIsSentWhole`, with messages that block and one with a bad address.
