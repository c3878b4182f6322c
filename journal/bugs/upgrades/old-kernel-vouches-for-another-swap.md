# A kernel of 0.2.0 answers 200 for a swap that was not made

Found by the tester `journal`, a model, by reading. It is open.

**How it shows.** A service that 0.2.0 loaded uses a swap's number again, with other fields, some 4,000 swaps later. It gets 200, and no swap is made. Later kernels give 422.

**Cause.** That kernel keeps only a verdict for an old number. The kernel is part of the guest's memory, so it outlives an upgrade of the hosts.

**Why no host can answer rightly.** Take two runs on 0.2.0. One sends alice's form as number 0 and then bob's as 1. The other sends alice's as 1 and then bob's as 0. Both then make 5,000 more.

- The host and the bank see the same stream in both, since a program's numbers never leave its kernel.
- That kernel's book is the same in both: 0 and 1 were made. It has freed their fields' hashes.

After the upgrade, each run posts bob's form as number 0. In the second it is a repeat, for which 0.2.0's manual promises the first outcome, 200. In the first, 200 is this bug.
Nothing that Keel keeps differs, so any rule gives both one answer, and is wrong for one. To give both 410 would fail programs that follow that manual, for the sake of those
that give two swaps one number, which it never allowed.

**What the host could do.** No code was tried, for that reason and these.

| Way | Why not |
|---|---|
| Refuse the call | It never reaches the host: the program and its kernel exchange it inside the VM |
| Watch the program's reads and writes in the runner, and correct the answer | The first fields are nowhere. The kernel has dropped them, and the host and the bank never learn the program's numbers. A wrong 200 and a right one are alike, so both would have to become 410, by a second HTTP parser that must agree with the old one through a failover |
| Patch the old kernel's code | Each site built its own binary, and memory has no symbols |
| Load the new kernel beside the program | Threads, sockets and open files are C++ objects of the old build |
| Restart such guests at an upgrade | It loses their memory, which is worse |

So the way out is the third step of the upgrade: restart each VM that is marked `(old kernel)`.

**Test.** `test_an_old_kernel_does_not_vouch_for_a_swap_that_was_not_made`, which is expected to fail.
