# Large commands that meet

[Large commands](large-commands.md) were tested one at a time, and never in the simulation, whose trees are too small to need a sweep.
An independent check of 727ece5 ran several at once, and found three faults. No promise was broken.

## Replicas that counted differently

A sweep's receipt leaves out what an earlier sweep covers. "Earlier" was the order of the fences, which are not stored, and are rebuilt from
the list of sweeps. That list was also the queue of turns, so it rotated. A replica that started from a snapshot got another order, counted
differently, and was outvoted for good.

| Option | |
|---|---|
| Rebuild the fences after every slice | Replicas agree, but two sweeps each take the other for the earlier one, and capabilities are counted twice or never |
| Sort by the command's position, or by the next audit row | Neither is unique: commands in one entry share a position, and a sweep that is counting writes no row |
| **Keep the list in the order of starting, and store whose turn it is** | One number in format 5 |

**A wrong first version** moved the turn from the oldest to the newest. A member that starts one short sweep for each slice would then keep
the turn at the end of the list for ever. Turns go from the newest to the oldest, so new sweeps wait for the next round. A sweep also gives
its turn to an earlier one that is still counting, since it could otherwise mark records that neither receipt counts.

Logs of format 4 replay with the fault, as they did. The upgrade drops the counts and the remembered receipts, so replicas that differed
agree again. One that was already outvoted stays so, and is mended as the manual says.

The simulation now founds every seventh seed's group with slices of two records, takes a snapshot whenever it may, and crashes grantors
that have several sweeps.

| Seeds 3, 10, 17, ... | Result |
|---|---|
| 40, with the rotating list put back | 35 fail |
| 200, with 8,617 other faults and 6,635 crashes in mid-sweep | None fails |

Its checker had to learn one thing: a sliced delegation whose parent is revoked half way is refused, and leaves revoked records that never had
a unit. It allows exactly those, and only in these seeds.

## One holder could fail a grant for all

A grant to many was undone and tried afresh if any of its records was revoked before the last entry. A holder may always revoke its own.

| Option | |
|---|---|
| Hide records from revocations until they have units | A fence that went up meanwhile would begin to cover them when they get units, and what a fence covers must be settled in its entry |
| Have such a revocation wait | Then an issuer could delay another device's revocations |
| Make the revoked records again in the last entry | Unbounded work in that entry, and two audit rows for one grant |
| **Count the record as issued and then revoked** | The two commands overlap, so that order is as true as the other |

A live record is what keeps the parent, the scope and the version in place, so the command still starts over if none is left. The first entry
therefore makes a whole slice of 512 records, where it made one. That entry's longer hold was not measured; it is that of any later slice.

## Whose revocation a command waits for

A command that lacked units waited only for sweeps up to the position that its sender had seen. A device that learns of a revocation from a
person has seen nothing. Waiting while any sweep runs would let one member hold up every refusal. So the leader remembers when each such
command first arrived, and has it wait for the sweeps that began before. This is not in the log: a new leader only makes it wait anew.

More commands now wait, so the leader checks that a limit or a count is really what they lack. A missing right is refused at once. It does not check
that the sweep frees that very count, so a true "too few left" can wait for an unrelated sweep, which takes seconds for a million records.
