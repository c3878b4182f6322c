# Revoking a certificate

## The problem
A leaked key worked for up to 825 days. The only remedy was to replace the authority, which takes three rounds of restarts.

## What a revocation names
| Design | Why not |
|---|---|
| A serial number, as in a CRL | `keel cert issue` overwrites the last certificate of a name, so nobody has the serial of the one that was stolen |
| A name, for good | A client's names in the inboxes belong to its role and name, so it could never come back |
| A name, and certificates whose `notBefore` is earlier | That date is in seconds and backdated by a day. A certificate from another tool is not backdated, and would have escaped |
| **A name, and certificates issued up to a moment** | Chosen. A new certificate carries its time of issue, and one that does not counts as older than everything |

The moment comes from the command's clock and not a host's, because the machine that revokes is usually the one that issues.

## Open connections
Checking a list on every request would have cost each instruction a lock, and missed exports, long polls and peers' connections. So each finished
handshake registers its socket, and a revocation calls `shutdown` on those that it covers. The thread that owns one then sees it end. A resumed session
carries its certificate, and is checked in the same place.

## Where the list lives
| Design | Why not |
|---|---|
| Only in etcd | A restore would quietly undo it, and nothing could be revoked during an outage |
| A file that the operator copies to hosts | Not within seconds on 200 hosts, and a host that was down would miss it |
| In heartbeats | A host has them with only a few peers, and the protocol would learn of certificates |
| **A set that only grows, held by every host and by etcd** | Chosen. Any two copies merge, so there is no order to get wrong |

A poll reads one key, a digest of the set, and lists the rest only when it differs from the host's own. That is 200 small reads a second for a fleet. While
etcd is silent, each host exchanges its set with two random others a second.

A host that has just started holds requests for up to a second, until it has heard from etcd or from a host that has. After that it refuses changes and
guests' requests, but answers reads: refusing those too would have ended `vm export --host` from a lone survivor.

## etcd does not know
Every operator's certificate could write to etcd, which would have made both revocation and the audit trail hollow. etcd can read a CRL, but only of serial
numbers, from a file on each member. Instead only the first operator's certificate now has the name that etcd asks for.
