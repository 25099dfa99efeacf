# An unpaid piece never evicts a paid one

## The problem

An on-demand mirror fetches before the read's unit is spent, so that a slow fetch holds no unit and a revocation still stops the read. A holder that asks and hangs up therefore causes fetches for nothing.

Release 0.5 bounded that with [a debt for each capability](paying-for-misses.md). Three scripts showed that the rule failed in both directions:

| Script | At 0.5 |
|---|---|
| [Abandoned misses](bugs/abandoned-miss-costs-a-unit.md) | Up to eight later reads cost a unit more, though a failed request is promised to be free |
| [New leaves](bugs/new-leaves-flush-a-cache.md) | 95 files fetched and no unit paid, since each new leaf starts with no debt |
| Top-ups | 267 fetches for 39 units |

The debt had been mended three times, and had grown five counters, a list of digests and a question to the routes.

## The rule

The harm was never the fetch. It was that the fetched pieces pushed paid ones out. So a fetch for a read now stays in memory, outside the queue to the disk, and enters the cache when a unit is spent on it, by whichever reader.
A fetch that nobody paid for joins a list of 16 for its device, and 256 in all. Nothing is owed, so nothing is collected.

Open misses that caused a fetch are bounded at 16 for a leaf, as before, and at 64 for a device.

## Options

| Option | Result |
|---|---|
| A debt for each device | Not built. One job's kills would charge the device's other jobs, and the charge itself is the first bug |
| Drop a fetch as soon as its read ends | Not built. A read is told "still fetching" after 4 s and asks again. A fetch that ended in between would be sent twice over the thin link that made it slow |
| Count a piece as paid when it is first answered | Not built. A reply that has not begun gives its unit back, so a stalled socket would pay with nothing |
| 16 open misses for a device, and no bound for a leaf | Not built. A node with eight jobs would fetch an eighth as much at once as it does today |
| Pay when the unit is spent, and keep 16 for a device | Chosen |

## What it costs

- A holder with a live unit can still make a mirror fetch without paying, 64 MiB at a time and for as long as it likes. That takes the sources' bandwidth, as its paid reads would, but no room. Revoking ends it.
- A read that leaves a slow fetch for a full mirror no longer fills this cache.
- While anything is unpaid, each served read looks its pieces up once more. This was not timed.

## A wrong guess

The first test of top-ups read scattered pieces of one file, and found 53 pieces kept for 15 units. That was reading ahead, which each spent unit earns. The test now uses files that have no neighbours, as the script did.

The older test of a holder that hangs up then failed 7 of 16 runs on a busy machine, with up to 113 pieces for 10 units. There some reads are served before the hang-up is noticed, and each earns 16 pieces of reading ahead.
The debts had switched that off for a leaf that gave up misses. It is paid for, so the rule stays, and that test has files with no neighbours too. A second reader called that weaker, so the case of one file is back beside it, bounded at 17 pieces for each unit.
