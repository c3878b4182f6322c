# A robust mutex in a file stayed locked for the next program

Found by the tester `programs`, a model. Case: `robust-mutex-in-a-file-hangs-the-next-program`.

**How it showed.** A ledger aborted while it held a robust mutex in a mapped file. The next program waited for it for ever.

**Cause.** Only a thread that ended alone had its list walked.

**Fix.** An exit and a fatal signal walk every thread's list. They share that step with the HTTP service's, so a response that is whole at a crash is now sent too.

**What is left.** When the host kills a program, for want of memory or after a restart's grace, its kernel does not run.

**Test.** `Files.TheNextProgramLearnsThatAMutexsOwnerHasDied`.
