# How many timers the product has

The aim for 0.5.0 was fewer than 0.4.0 had. **It was missed.** The count is of lines with `constexpr Duration k` in `src/`, without tests and the local cluster. It misses durations that have no name.

| | Named durations |
|---|---|
| 0.4.0 (71ea108) | 282 |
| With the known losses ended, before any new feature (3c82d77) | 282 |
| On the last day of work on 0.5.0 | 346 |
| The same, without the new features' | 302 |

An earlier count gave 273 and 270 for the first two, by a method that was not recorded.
The features have 44: 12 for calls, 12 for the gateway and its keys, 10 for backups, and 10 for logs and files. The other 20, on balance, came mostly with work on speed and on failover.

A change that merges 23 duplicates was written too late to be built and tested, and is not included. Eight waits for hosts' reports can be two, and swaps and calls can share three.
Others repeat etcd's deadline, the period of probes and retries, or a batch's wait for its turn. That would leave 323, and would end no wait.
