# The audit trail lives in the ledger

Rows have since been [packed, and the command streams](old-grantors.md).

## The problem

Operators need to know who granted, delegated and revoked what, after restarts and after the log is compacted,
and from whichever grantor answers.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Read it from the Raft log | The log is nearly all refills, and is compacted |
| A file that each grantor appends to | A replica that catches up from a snapshot has a gap, so replicas would disagree |
| **Rows in the replicated state** | |

A row holds references to devices, shares and scopes, not copies. A revocation is one row for the whole subtree.
Refills make no rows: what was served under a capability is read from its record, and copied into the row of its
issue when the record is collected. A million capabilities with their rows take 463 MiB of memory and 154 MiB in a
snapshot ([how that was measured](ledger-layout.md); before the indexes described below).

There is no index by capability or device. One question looks at 100,000 rows at most (3.8-4.4 ms) and may return
an empty page with a cursor, so a narrow search cannot hold up refills for long.

## Bounding it against a hostile holder

The first version kept the latest 2 M rows and every scope that a row or a revoked record named. A holder that
delegates and revokes in a loop could push out everyone's rows, and with distinct 512 KiB scopes make each grantor keep
up to a million of them. Both were found by reading the code. Again only the last option was built.

| Option | Why not |
|---|---|
| Limit the rate of delegations | Needs a clock in the ledger, and a scheduler whose 2,000 agents turn over every few seconds looks just like the loop |
| A quota for each device, then refuse | History only grows, so every honest scheduler gets there in the end. And a revocation must never be refused |
| A fixed share of rows for each device | 2 M over 30,000 devices is 66 each, and one scheduler makes nearly all of them |
| **Drop the oldest of whoever has most; refuse only for what is live** | |

Rows and dead scopes each have one queue for each device (`fair.rs`). A device loses an item only while no other has
more. Live scopes cannot be dropped, so those have a limit of 256 MiB for each issuer, which revoking frees at once.
`tests/ledger/floods.rs` runs all three floods at the real limits.

## Against a flooder that hides its own reads

Fairness between devices let a holder erase its own past: delegate, have the reads served, revoke, then loop until
those rows were its oldest. `a_flooders_rows_outlast_its_flood_if_reads_were_served_under_them` kept none of its four rows.

| Option | Why not |
|---|---|
| Within a device's queue, drop unused rows first | Once an honest scheduler's share is all used rows, each new row of another kind, such as a removal, is dropped at once |
| Judge a row when it is pushed out | The flood can come first and the reads after it |
| **Push out as before. Issue and revocation rows then wait while their capability is in force, and join a second queue if it served** | |

An ancestor counts as having served, so the chain of delegations stays whole. So does a capability that forfeited units. Top-ups are
left out, since one capability can have any number. The second queue holds a million rows, so the worst case grows by half, plus two rows
for each capability's record. Pushing a row out of it takes reads that are charged to a count, about one for every 64 rows at the deepest delegation.

Scopes that served are dropped after the device's other scopes. That is weaker: 256 MiB is about 512 of the largest, and each
needs only one unit out when it is revoked. The row, its holder and its count of reads remain.

## The price

- A flooder can still push out its own rows that served nothing, and bring a larger honest author down to its own size: half, with one
  flooder. The grant that it started from is its issuer's row. For a trail that lasts, copy it elsewhere.
- Two more index entries for each row. With a million capabilities, memory went from 463 to 584 MiB, and a snapshot
  from 154 to 172 MiB (one run of the `measure` example).
- The limit on live scopes is for each device, not for the group. Nothing limits how many shares, appointments or root
  capabilities a member makes for itself.
