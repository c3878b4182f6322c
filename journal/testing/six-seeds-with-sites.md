# Six seeds with sites

**Found by** the simulator, in 60,000 seeds of 0.5.0 with `--sites`. Each was replayed on that release. None is a fault of Keel.

| Seeds | How it showed | Cause | Fix, in the simulator |
|---|---|---|---|
| 62004282, 62007482, 64014307, 64027795, 64044114 | A move had not ended after 3 s | It had to copy 3 MiB or more, in a cluster that allows 1 MiB/s. Runs with sites last longer, so their VMs have written more | The limit is 3 s more than that rate needs for the bytes that were copied, up to one copy of the VM's images. A move to a member gets no more |
| 64030008 | A request with a key never got an answer | Some 770 padded replies had filled the room for keys, which rightly refused more | The operator grows the room, if the client was refused with `keys_full` and the clients' own replies take at least half of it |

**First try.** It had no cap on the bytes, so needless copying excused itself, and it did not wait for the refusal. A second reader (a model) found both.

**Test.** With the first try in its simulator, 0.5.0 passes all six. They have not been replayed with the stricter rules. In later releases the seeds mean other runs.
