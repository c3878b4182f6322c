# A signalfd reported a failed child as a success

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A child exited with 3, and `ssi_status` was 0.

**Cause.** The record had five of its fields, filled in the same way for every signal.

**Fix.** The record is filled by the signal's kind: a timer's, a child's, a queued one or a plain one. A running guest keeps its kernel until its next restart.

**Test.** `Signals.ASignalFileSaysHowAChildEnded`, which compares with Linux.
