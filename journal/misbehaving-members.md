# Finding a member that misbehaves, and bounding what it takes

Revoking a capability took milliseconds, but finding out which one to revoke took far longer. One ordinary member could also fill another's disk
by appointing it, take all of a peer's connections, or fill its memory with the paths of its capabilities.

## `access`

The ledger has no index by path. With a million capabilities, each with a scope of its own (`large-ledger access`, processor time on a loaded machine):

| Tried | Work for one question | Holds of the ledger |
|---|---|---|
| Pages of about 11,000 records, under the ledger's lock (3b995e0) | 0.66 to 1.1 s | 92 to 153, the longest 10 to 19 ms |
| One pass over a copy of the ledger, reading ahead 64 records at a time | 0.06 s for the whole share, 0.33 s for a folder, 0.49 s for frames | 1 or 2, the longest 1.3 ms |

The guess was 20 ns a record. It was 650, since a record's first path is five cache misses away. Queries may hold the ledger for a tenth of the time, so the pages would have taken 7 to 11 s.
A copy shares its pages with the ledger, as a snapshot does. While it lives, each page that changes is copied once, so ordinary members get a quarter of the time, in a lane apart from administrators'.
An index by path was not built: it would add work and memory to every delegation, for a question that is asked a few times a day.

`revoke --share --path` cannot search in its log entry for the same reason. A child's paths lie within its parent's, so the client looks up only the grants, and names 4,096 in each command.
A holder cannot escape by delegating meanwhile. Only an owner's new grant can.

## `top`

The ledger has no clock, so `top` takes the totals twice. Open lines alone miss a script that runs `cat` in a loop, because each run closes its line.
A table of 4,096 leaves that lately reported covers those, for one store in each settlement. Reads refused as revoked or exhausted never reach the grantors:
the peer remembers the verdict. So they are in the peer's log and metrics, and not in `top`.

## Consent

Accepting a share if any of its owners is accepted would let a member add an administrator as a co-owner, and pass. So the rule looks at who appoints, and the ledger records that owner as the sponsor.
The ledger knows only the size that the owner declares for a whole version. So the peer enforces the limit in bytes, from the manifest and its own disk. A dismissed mirror keeps its copy, so the peer
remembers whom each copy was for: otherwise adding and removing shares in turn would fill the disk.

Each owner has one turn to copy that is its own, beside the 16 that all share. A mirror used to list all that it held in order to find its own capabilities, which any owner could make endless by granting to it. It now asks for one share's.

## Connections and terms

A peer refuses a device at its quota, and when it is full takes a place from the device with the most. A quota alone lets 16 devices fill the peer, and eviction alone lets one device keep it full.
A peer asks for the quotas only of devices with 16 connections or more, so honest load adds no question.

Memory for terms is charged to the reader. Dropping a reader's oldest terms would be kinder than refusing its newest, but a line that holds units cannot do without them.

## Use, to bill from

A counter for each holder and share would cost every settlement a search. The export adds up the records in place of that, on a copy of the ledger, and a record's figures move to a stored total when it is collected.
The ledger cannot say when a read happened, so a period is the difference of two exports.

`serve --read-log` is off by default: the file grows without limit, and each read takes one more lock. Its cost for a read was not measured.

## Beside an honest reader

`tests/cli/misbehaving.rs` plays each member for 4 s beside one reader of 200 reads a second, at one peer and three grantors on loopback. Three runs at once, of the development build, on a machine with a load of 55 to 85 on 32 cores. Times are in ms.

| The member | Honest p99 | A new job's first read | Its removal |
|---|---|---|---|
| Does nothing | 3.5 to 5.1 | 10 to 17 | 6 |
| Makes capabilities up to a quota of 40,000 | 2.4 to 3.4 | 8 to 14 | 52 to 56 |
| Has 200 `audit` calls in flight, on a trail of at least 40,000 rows | 1.8 to 2.4 | 25 to 41 | 8 to 9 |
| Grants the peer scopes of 4,096 paths, 400 to 700 times | 6.4 to 7.3 | 17 to 48 | 21 to 36 |
| Keeps appointing the peer | 5.4 to 6.5 | 22 to 113 | 3 to 8 |
| Leaks 500 clients, with a quota of 64 | 4.1 to 8.2 | 8 to 15 | 4 to 9 |
| Delegates and revokes such scopes | 6.6 to 8.2 | 10 to 35 | 9 to 14 |
| Reads 12,000 times a second under one leaf | 6.7 to 7.2 | 10 to 11 | 6 to 10 |
| Leaves 64 replies of 1 MiB unread | 5.3 to 7.9 | 9 to 18 | 5 to 8 |

No honest read was refused. The goals were a p99 within twice the calm one, a first read under 100 ms and a removal within 50 ms. The machine's noise is as large as the differences in p99.
One first read took 113 ms, and was not traced. Removing 40,000 capabilities misses the goal: beyond 16,384, the receipt waits until a sweep has counted them.

## Not done

That test is far smaller than the loads that first did harm: 4 million capabilities, and one leaf read over many peers. Such a leaf is still not told at once that it asks for more than its window carries. A grantor's connections go to whoever worked last, and are not divided by device. One holder can still push others' pieces
out of an on-demand mirror's cache. `mirror deny` ends all of an owner's appointments at a peer in one entry, however many there are.
