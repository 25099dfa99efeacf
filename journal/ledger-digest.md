# Noticing replicas that differ

## The problem

Refills entered the log undecoded, so a replica had to skip any item that it could not read. A replica of another release
would skip a valid command in the same way, perhaps a revocation, and carry on. With one byte of a command changed in one
grantor's log, the last release kept that grantor serving, both when the command became unreadable and when it only meant
something else.

## Stopping

A replica now exits at an item that it cannot read. That alone would let any device stop the group with one bad frame. So
the replica that takes a frame decodes it first, with the function that applies it. Decoding at the leader instead would
put the work on the busiest thread, and cost a whole bundle for one bad frame.

openraft keeps only the text of a state machine's error. From reading, an entry of an unknown format therefore passed for
a failed disk, and was retried for ever. The cause is now kept beside it.

## Comparing

| Option | Verdict |
|---|---|
| A running hash of each entry's results | Work on every refill, and blind to a wrong snapshot or a state that no result shows |
| Compare snapshots' checksums | Replicas take them at different positions |
| Hash at every Nth position | A quiet group never gets there, and a busy one hashes without a rest |
| Put the leader's digest in the log | Followers learn that they differ from the leader, but not who is wrong |
| **Hash at an empty entry, then ask each other** | Chosen. It needs no new kind of entry |

Each replica clones its ledger at that entry and hashes the clone where snapshots are written. That is the work of
encoding a snapshot, [about a second](ledger-layout.md) at a million capabilities, so it happens once a minute. Its effect
on refills at that size was not measured. A term's first entry is left out, to keep the work away from a failover.

A replica stops only when a majority agrees on another digest. If both sides of any difference stopped, one bad replica
would take a second with it. The outvoted process stays up, because a supervisor would restart one that exits, and it
would answer again. It does not wipe its own disk, as that destroys the evidence and spends the group's one empty disk.

At first being outvoted was not stored, and a replica that was restarted unmended answered until the next comparison.
It is now a register in the data folder. That makes the advised repair, deleting the folder, also what clears it.
