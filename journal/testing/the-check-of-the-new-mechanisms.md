# The check of the new mechanisms

A model that wrote none of the code listed the promises of the manual, recorded what clients sent and got while hosts failed under load, and judged the record.
It aimed at owed outcomes, jobs, rollout records, reused names, awaited replies, stores' places and replaced originals. The machine's load was 80 to 170 throughout.

| Runs | Faults and operations | Requests | Swaps | Lost or paid twice |
|---|---|---|---|---|
| Four at f7405b3, two of them upgrading from 0.4.0 | 247 | 27,623 | 20,842 | 0 |
| On three earlier commits | 120 | 48,244 | 41,030 | 0 |

Each run also caught 32 forged records. Swaps that a program never booked were not counted below level 7, where a host of 0.4.0 keeps no list: one run had 31.

## What it found
| Find | Outcome |
|---|---|
| `vm delete` and `apply --prune` dropped what a stopped service was owed | Mended |
| `lease-store rebuild` always failed on real etcd. The simulator's store took an empty key, and etcd does not | Mended, and the simulator refuses one |
| An export of level 7 ran a forgotten request again on hosts of 0.4.0 | Mended: it has a format that they refuse |
| An acknowledgement covered an old kernel's later swaps | Mended |
| A replaced original blamed the lease store | Mended |
| The loss of etcd with every host's restart forgets used names | [Mended](../decisions/calls/a-request-names-its-vm.md), in two steps |

## Not explained
- Three Python clients with journals sent batches of up to 24 requests to a Go service of 128 MiB, with one reply in six of 700 KB, while clients were killed and hosts failed.
  One run of six made 359 payments, and the others 957 to 2,321. Two of its calls ended in `OutcomeUnknown` while the VM was running and protected. The room for
  [awaited replies](../decisions/calls/awaited-replies.md) is suspected, but reading found no deadlock, and the run kept no state.
- In one run six requests were answered `abandoned` at one instant, outside any restart that the record shows. Two more runs did not repeat it.
- One outage took 3.29 s.

It did not check Java or Node, container images, revocation, real mounts, or two clusters on one bank.
