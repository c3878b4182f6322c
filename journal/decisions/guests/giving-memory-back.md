# Giving a guest's memory back

## The problem

Testers had programs killed or refused that fitted in their VMs: after a fork, after small frees, and after a peak. [The bugs](../../bugs/guests) have the numbers.
Each time the memory was free, but in a place from which it could not come back. None of the options below was timed, and only those chosen were built.

## Copies that a fork makes

| Option | Why, or why not |
|---|---|
| `malloc_trim` | It leaves pages of the heap without frames. The kernel would then be killed at a touch, where it must be refused |
| A mapping of its own | The kernel cannot map among its own addresses, and elsewhere the pages would pass for the program's. A new call would not work on an older runner |
| Aligned blocks from `malloc` | Each block's header touches the frame before it |
| **Slabs of one frame, from `sbrk`** | Chosen. An empty slab is discarded and kept on a list, and the runner is asked for room before it is used again |

One empty slab keeps its frame, so that a single page that comes and goes does not cost a frame each time.

With the slabs alone, a child's writes would still stay beside the parent's saved copies. To tidy up at every exit would look at each saved page of each worker, so only the last process that is left does it.

## Frames in the way

The first idea was to put a mapping that finds no run in the sparse addresses, and lend all its frames at once. That call can be cut and made again, so it would have to remember its place. And it does nothing for a fixed mapping.

To move frames serves both. A move frees a frame and borrows another with no cut between, and a call that is made again just goes on. Frames move only upwards, so the work ends, and a memory that is already packed costs nothing.
Ordinary mappings never move, since the program knows their addresses, so they can still cut the memory into pieces.

## A wrong guess

`keel_memory_free` was first left as the longest free run, which seemed a safe understatement. But a process's resident size is made from it, and a service still showed 406 of 512 MiB in use when 200 more fitted. It now counts the room that moves would make.
