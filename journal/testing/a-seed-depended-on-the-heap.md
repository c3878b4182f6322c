# A seed depended on the heap

**Found by** `Trial.ASeedReplaysExactly`, after an unrelated change had moved the heap.

**How it showed.** Two runs of seed 13 in one process differed in the order of two lines.

**Cause.** At the end of a storm the simulator crashed its drained hosts in the order of their addresses.

**Fix.** It takes them in the order of their names. Keel itself was not at fault.

**Test.** The same one.
