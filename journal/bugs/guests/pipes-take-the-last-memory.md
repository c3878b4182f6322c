# Full pipes left the kernel no memory for the next request

**Found** by `test_a_program_that_has_used_up_its_memory_can_still_write_and_answer`, which began to fail when the kernel's heap was laid out differently ([file-calls-short-of-memory.md](file-calls-short-of-memory.md)). `accept` failed after the program had filled pipes until `ENOMEM`.

**Cause.** What a refused buffer of 64 KiB left over was chance. With 13 lengths of the program's arguments, 0.3.0's kernel failed for 3, and the changed one for 12.

**Fix.** An allocation of 16 KiB or more is refused unless it leaves 48 KiB. All 13 then pass.

**Cost.** Large buffers are refused 48 KiB sooner.

**Test.** The one above, unchanged.
