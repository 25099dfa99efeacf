# What a delivery may cost

## The problem

An independent tester of heavy loads stopped or exhausted a receiver in eight ways, with ordinary farms. Each time, one delivery's work grew with something else: its folder, its depth, its take, or the number of other jobs. A ninth bug let a lost node hold its file against its own repeat.

## The rule

A delivery costs what its own files cost, and all deliveries share bounded descriptors. A busy receiver is slow, and never absent.

| Cost | Chosen | Set aside, without building it |
|---|---|---|
| Descriptors of short files | One pool of 256. Such a file needs nothing more from its writer, so waiting for the pool cannot deadlock | Closing each file between its steps. The kernel may then forget a failed write before the sync |
| Descriptors of long files | One for each connection, and 256 in common. With none free, a connection closes its other files. A closed file counts as resumed, so it is synced and hashed from the disk at its end | Waiting for a descriptor. The pieces that would free one can be behind the waiter in its own socket |
| A silent node's file | After 2 s its connection closes its files in the same way, which unlocks them. The clock decides nothing but who may go on | Letting a later connection take the file. Two live writers would take it from each other for ever |
| Admission | The greeting and the heartbeats come before any disk work. Syncs leave 16 of the 64 disk threads free | A longer limit in the writer, which only moves the failure |
| Other Unicode forms of a name | One listing of a folder for each connection and batch | Trying only the decomposed form. A name can mix forms |
| Depth | Each step goes on from the folder that the last one made | A limit on depth |
| A refused take | The publication names all paths that it blames. Halving stays for refusals that name none | |
| A mirror that is off | The common wait returns the files that lack a mirror, and each writer is answered for its own | A bound on the waits that writers make alone. 200 jobs would then queue for 200 timeouts |

## What it gave

Each script was played once, with a development build on a busy machine. The earlier figures are the tester's.

| Case | Before | After |
|---|---|---|
| 300 jobs of 100 frames, with 4,096 descriptors | 269 failed | None failed, with at most 707 open |
| 160 jobs, with syncs of 200 ms | Later jobs exited 6 | None failed |
| 1,000 accented names beside 30,000 | 60 s | 1.8 s of processor time |
| One file below 2,000 new folders | 15 s | 1.9 s of processor time |
| Refusing 2,000 frames | 140 s | 1.8 s |
| 200 waiting jobs, with one mirror off | The other took 52 s, and grew by 747 MiB | Under 1 s, and 7 MiB. An earlier change, which names only the delivered files, has a part in that |

## A wrong turn

The first version gave each writer one wait for the mirrors. An existing test then failed: it pauses a mirror for 10 s. The old second wait of each writer alone had also been its patience. So the writers that fail wait once more, together.

## What it costs

- A long file whose writer pauses for 2 s, or that was closed under load, is read once more at its end.
- Eight connections whose capability waits for units can fill the pool of short files, until that wait ends.
- A writer that is refused at the gate may have sent some first pieces by then. They cost no unit.
- `share --wait` now accepts files that several earlier publishers hold between them. With one mirror down, it also finishes its wait for such files before it fails.
