# A console that can be followed and shipped

## The problem
A VM kept the last 64 KiB of its console, with no position in it. Of 5,000 lines, 619 were left, and nothing could follow or ship them.

## Where the text is kept
| Option | Why not, or why |
|---|---|
| A longer tail in the devices' journal | Every takeover reads and parses the journal, which is rewritten at three times its size. 16 MiB there would be up to 48 MiB on the way to each resume |
| Only in the hosts' files, with followers reading those | A follower would need every former primary, and a dead one has the lines that it lacks |
| A ring of pages in the state image | **Chosen.** It is replicated, copied, exported and encrypted like any page, and a takeover reads none of it |

A page goes to the ring, whole, as its first byte leaves the journal's tail. So nothing is ever read in order to be written, and a VM that has printed under 64 KiB has no page.

Holding the guest back for a slow reader would close the last gap, and was rejected: a full log disk would then stop payments. A reader that is overtaken is told by how many bytes.

## Who writes the files
| Option | Why not, or why |
|---|---|
| All three replicas, as they apply | Every line is shipped three times, and backups would have to parse each checkpoint |
| The primary, which marks lines as filed once they are synced | A host that burns takes with it what was synced and not yet shipped |
| A new primary writes all that the VM keeps | A rack's loss would write up to 16 MiB for each of 400 VMs, during their failovers |
| The primary, with the mark `repeat_s` behind | **Chosen.** Keel cannot know where a shipper is, so the operator declares its lag |

The mark rides on the VM's next checkpoint, and causes none, so an idle VM stays idle. The price is that an exited VM repeats its last lines at each change of primary.

The first idea for a line's id was the offset of its start. But one host may see a program exit in mid-line, and write `abc`, where a later one sees the next
program's text too, and writes `abcdef`. A shipper would drop the second, and lose `def`. With the offset of the end, a known id never has a new byte.
A forced recovery uses offsets again, so it begins a new series.

## Protection
The store's bytes are erased by deleting a key, and operators are told to encrypt `data_dir`. A file that a shipper can read has neither by itself. So the files are off until a
folder is named, are refused where `data_dir` is encrypted and the folder is not, and go some time after their VM.

Secrets were hidden in each epoch's text, and again in the whole tail as it was read, which caught one that two epochs had cut. A follower reads the two halves apart, and
would have had the whole value. Now an end that may be the start of a secret waits in the VM's state for the next text.

## Following
A follower polls with a cursor, as for events. A streamed response would have needed its own way to be passed on between hosts, and its own framing for gaps. But each reading of a console
is in the audit trail, for good, at two syncs and 400 bytes. So a host records one certificate's reading of one console once in ten minutes, however many pieces it takes.

## Figures
From a shared machine, with stores and files in RAM. A guest printed 2 million lines, 129 MB, in 5.1 s, and neither a follower nor the files skipped a byte. A line reached a follower 3 to 17 ms after the reply that followed it.
`keel vm logs` took 29 ms for three lines, 212 ms for 16 MiB, and 37 ms for the last ten lines of that.
