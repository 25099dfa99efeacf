# Forgetting removed devices

## The problem

A removed device [kept its record for good](bugs/removed-devices-are-never-forgotten.md). A fleet of 2,000 new nodes a day reached the limit in 450 days, and every grantor and every peer grew until then.
About 40 tables name devices by number, and so do 3 million audit rows.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Count only present devices against the limit | It mends the refusal, and leaves the growth with no bound |
| Reuse a record's number | One table that is overlooked, today or later, would hand a stranger an old device's role |
| Keep each key, so that it stays refused | 32 bytes for each join, for ever. A refused key protects nothing: whoever has it can make a new one, and both need an invitation |
| **Never reuse a number, drop the record, and have a missing one read as removed** | An overlooked table then only wastes some bytes. The records are in pages that are freed when empty |

## The rule

- Only a device that a team's invitation admitted is forgotten. One that was invited by name, or that took part in any action beyond a fixed list, stays: owners, managers and full mirrors are named by records that last. The list allows rather than forbids, so a new kind of action is safe.
- The latest 30,000 removals are listed for peers and relays. Another 70,000 wait in a queue for each team, and the longest queue loses its oldest. So a farm does not push out a team of artists.
- A device waits longer while it has a run, a capability's record or a remembered command. Each of those has its own bound.
- Each join forgets up to four, since only joins add records.

In the test, 1.1 million devices join and leave, and fewer than 140,000 records are kept at each look.

## What else had to change

| Where | Why |
|---|---|
| The audit trail counts the rows that name each such device, and keeps the name until the last goes | With a fixed number of names, a manager could erase one by a flood of joins |
| A forgotten device's rows count against `TEAM.past` | The trail drops from the device with the most rows. A million nodes with three rows each would have pushed out all but three of an administrator's |
| Its reads pass to `TEAM.past`, and `usage --since` looks for them there | An earlier export would otherwise be refused, or billed twice |
| A relay that has missed removals drops everyone and reads the members again | The list of removals is now cut at its start. This showed [another bug](bugs/relay-loses-its-place-after-a-team.md) |

## What is left

`audit --device` does not find a forgotten name, though `--team` shows its rows. A group still has at most a million devices that were invited by name or had a lasting role.
The cost of the sparse tables to a refill was not measured. They have as many levels as those that they replace.
