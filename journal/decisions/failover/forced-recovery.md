# Going on from one replica

With two replicas destroyed a VM paused for ever. The survivor may lack commits, so going on must be an operator's
choice, and it must still never repeat a swap or hand the guest a wrong outcome.

## Options
1. Export the survivor and import it. This needs no protocol, but the copy has a new stream, so the service can no
   longer say whether anything was lost, and the old primary is not fenced there. It remains the way out of a halt.
2. Let the record name the survivor and two empty replicas as members. The empty two are then a majority that has
   nothing, and a crash at the wrong moment adopts an empty log.
3. Make the survivor the only member. A VM is in that state during its creation, so takeover, repair and the
   controller already handle it. Chosen.

## What that state did not cover
- A new VM has nothing to send or answer while it has one member. A recovered one has, and would have released
  swaps that one disk held. Output now waits for three members.
- A damaged only member was buried as a failed creation.
- A replica that comes back has committed checkpoints that the VM no longer has. The feeder calls that divergence
  and waits for ever, which on three hosts would leave the VM without its replicas. The record now carries the generation
  of the recovery, and an older replica returns only by copy.

## The wrong guess
I expected the existing check, that the service is not ahead of the checkpoint, to be enough. It compares counts.
Take a primary that cut swap 2, was deposed before committing it, and is then the only survivor. Its successor sent
another swap 2. The counts agree, and the guest gets the other swap's outcome.

| Remedy, when the survivor has missed a generation | Cost |
|---|---|
| Cut its log to what it knows to be committed | Drops up to 80 ms of replies that were probably released |
| Open the stream with an old token, to learn whether a later generation ever did | Exact, but the probe works only once, so its result needs a commit of its own |
| Trust only the swaps whose outcomes the guest has taken | Halts needlessly if a claim was made and never used, with a swap in flight |

The third loses nothing and reuses the stream's ceiling. It must survive a crash in mid-recovery, so the record says
`doubted`, and any holder whose log has nothing from that generation on sets the ceiling first.

## Evidence
3,000 seeds of `ABusyVmLosesTwoReplicasAmidFailovers` cut links at random and then destroy or freeze two members.
About 500 halted. In the rest, every swap at the bank was in the VM's surviving history. The mutations
`forked-survivor-trusted` and `given-up-replica-kept` each undo one rule above.

## Details that the manual leaves out

The survivor claims with itself as the only member, and the record keeps that generation as `forced`. Nothing runs until two replicas have joined it.
A former member with a lower promise cannot claim, and returns only by copy. If the survivor had missed a generation, the record also says `doubted`,
and the stream accepts no request past the outcomes that the guest has taken.

A running primary does this by itself when both backups have lost their replicas, since it has every commit.
