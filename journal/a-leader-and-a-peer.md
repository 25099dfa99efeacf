# A leader and a peer that fall together

## The problem

A fallen leader's credit stays in each window until every enrolled peer has said what it was advanced. One peer that died with the leader so holds up 48 units
of every busy leaf that it could serve. The other 16 go round through the log, 12 at a time, once in two syncs. With syncs of 10 ms that is 600 reads a second, and agents
make up to 800. In `faults/leader-and-peer.toml`, 9.3% of reads were late at 10 ms and 34% at 20, for as long as the peer stayed away.

## Options

Percent of reads late, on seed 1 or on seeds 1 to 3, with up to 11 runs at once on 32 cores. *Calm* is the reads' p99 in ms, with the same load and no fault.

| Option | Late at 10 ms | At 20 ms | Calm at 5 ms | At 10 | At 20 |
|---|---|---|---|---|---|
| Before | 9.3 | 34 | 3.5 | 5.8 | 32 |
| At most 24 units advanced to one peer and not yet committed. The ledger frees the rest when one claimant is left (e74cfa8) | 0, 0, 0 | 0.38, 0.98, 0.24 | 11 | 22 | 46 |
| The same with 32 | 0 | 0.89 | 4.2 | 19 | |
| The same with 40 | 0.08 | | | | |
| Credit of 40 | 0.07 | | | 11 | |
| Credit of 32 | | 1.2 | | | 47 |
| Credit of 24 | | 0.29 | | | 47 |
| Credit and lines leave 24 of the window, not 8 | 0.26, 0.25, 0.12 | | | 17 | |
| The disks rest from syncs of 8 ms while lines are parked | 6.2 and 1.1 on seed 1; 1.1; 0.24 | | | 6.3 | |
| **That rest, and credit that leaves 2.4 units for each ms of a sync, down to 24** | 0, 0, 0 | 0.54, 0.27, 0.27 | 4.2 | 13 | 48 |

I expected the first option to cost nothing in calm spells, since it limits only what one peer gets within one commit. But two bursts at one peer pass 24, and the units beyond
wait for their own commit, with every later advance to that line behind them. It did no better than less credit, and added a rule of safety, so it was taken out.

The option that we kept is policy alone. It changes nothing with syncs under 7 ms. **Its price is on slower disks:** the calm p99 doubles at 10 ms, and rises by half at 20. A wait of 13 ms
for 6 seemed cheaper than waits of seconds whenever a machine that has both a grantor and a peer loses power.

## What is left

At 20 ms the target of 0.1% is missed. In the two runs that were looked at, every late read fell in the second of the election, which takes about seven syncs and leaves a backlog.
At 10 ms there is little margin: on machines of three cores, seeds 1 to 3 had 0.58, 0.004 and 0.007%. On the 32 cores, while they were busy with builds, twelve runs had from 0.02 to 4.5%.

A peer that dies with units on its own line holds those too, so a leaf can be left with 8. That probably explains the 6.2% above.
