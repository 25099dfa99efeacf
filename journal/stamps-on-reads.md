# Stamps that say where a read's time went

## The problem

A report gave waits and no causes. Finding that the p99 of a steady peak followed the disk took a throwaway patch, with 20 numbers for each read in a file, and a script.
That could not be carried back from hundreds of machines, and the next question would have needed it again.

The same search showed that the lab was not honest. It began its load while every mirror was copying its files into its store, on the grantors' disk. That alone made the p99 44 to 74 ms, where it was 5 with homes in memory.

## What was built

- A reply carries four waits at the peer: for a unit, a fetch, the disk and its turn. They are durations, so no clocks need agree. That is about 5 bytes, and one or two looks at the clock for each request.
- The client tells its observer when an operation had its routes, and when its connection was made. The scheduler has no stamps, so it can be rewritten freely.
- The lab cuts each wait at those points. The stages add up to the wait whatever a peer says, because a peer's word only moves time out of `network`.
- Each machine reads its kernel's counters around every step of the set-up and in every second of the load, on one machine too.
- The load waits until every mirror has reported its copy complete, and the disk is synced.

## Options

Only the last of each kind was built.

| Question | Option | Verdict |
|---|---|---|
| How do the slowest 1% survive a merge? | Send each machine's slowest reads | A starved machine has far more than its share of them, so no fixed number is enough |
| | A histogram for each stage | It loses which stages were slow in the same read |
| | **Sums of the stages, in classes of the whole wait, four to a doubling** | They merge by addition, and any slice of the quantiles can be read off. With six phases, the largest summary of `cooperative.toml` had 52 KB |
| How does the peer tell? | Wall-clock times, as the trial did | They split `network` into there and back, but only on one machine |
| | A frame of its own, on request | A second state for each connection, to save 5 bytes |
| | **A field of the reply** | Chosen |

## What waiting for the mirrors showed

Two tools damaged or evicted the wrong files, since mirrors copy into a store of their own.

- `corrupt` flipped bits in the folder that the mirror had copied *from*. Once the copy was done, the mirror served sound bytes, and the run still counted reads as having asked for bad ones. It now damages the store too.
- `bench serve --cold` dropped that same folder from the page cache. It now drops the store's objects. Its earlier figures for 0.6 and 0.7 should be measured again.

Both were found by reading, and no run shows how much the old ones missed.

## What it cannot say

`network` is what is left: the wire, both kernels, the making of the reply, and the wait of both processes for a processor. On busy machines it is the largest stage, and only the machines' own counters tell those apart.
A read that left a peer which never answered shows that time as `queue`.
The cost of the stamps was not measured.
