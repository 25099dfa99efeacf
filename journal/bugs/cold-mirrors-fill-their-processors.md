# Cold on-demand mirrors cannot carry a load that warm ones do

Area: on-demand. State: open.

It costs time, and reads that do not wait for answers can be refused.

## How it shows

32 mirrors on two cores were offered 20,000 reads of 1 KiB a second from cold. On idle cores 62% came within 200 ms in the first 15 s, and nearly all from the tenth second. Beside other work it was a third. Release 0.5 never recovered.
On 214 machines at the target's rate, 72% were late in the first 10 s, and 7% in the next 16.

## Cause

A read of 1 KiB that misses costs a fetch of 64 KiB, at two peers. Those two cores managed about 1,200 fetches a second, and the jobs need some 30,000.
Their profile is flat: 36% for packets, 21% in the kernel, 4% hashing, 5% TLS, and no part of our own code above 1%.

The script's scenario was traced on eight idle cores, twice for each row, with 11,364 reads after the third second.

| Servers | Late | Longest stall |
|---|---|---|
| Cold mirrors at a twentieth of their speed | 10 and 37 | 474 and 423 ms |
| Six full copies at that speed | None | 84 and 98 ms |
| Cold mirrors at full speed | None | 30 and 15 ms |

None was refused. In the first row, misses fell from 80% to 13% and 17% in ten seconds, and their median wait was 41 to 66 ms from the fourth. So at this size it clears by itself. But one slow run made about 5,800 fetches where a quick one made 1,600, probably because mirrors read less ahead while fetches queue. Whether that prolongs the overload is the lead that is left.

## Tried

Sending misses to the full copies [overloaded the grantors](../filling-mirrors.md). [Other orders, bounds and spreads](../keeping-homes.md#with-full-processors) gained a few points or lost.
Fetching less than a piece while fetches are slow was not tried.

## Test

`cold_mirrors_carry_a_load_that_warm_ones_do`, in `testing/sim/src/farm.rs`, is an expected failure: 27% are late in the third second, and none if the mirrors are warm.
`scripts/known-bugs/waits/late-reads-at-cold-mirrors.py` has real processes. Its control only lifts the mirrors' slowness.
