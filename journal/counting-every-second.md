# Judging faults with no second excused

## The problem

The timing checks allow 1% of misses, call a read late only after 2 s, and leave out `settle_s` around each fault. We played the schedule and cuts of
`scenarios/machines/real-cuts.toml` (with fixed bursts) against the voucher release, in namespaces that drop packets. It passed every check while a read waited 1,442 ms.

## What counts

| Question | Choice | Why not the other |
|---|---|---|
| For how long must a mirror and a majority be in reach? | Until the read ends, or for its first 200 ms | Asking for the whole wait excuses the worst reads, since a long wait is the likeliest to meet the next fault |
| What is a stall? | One read's wait, or one agent's refusals in a row | Waits alone score quick refusals as no stall. Counting on to the next served read would blame an idle agent's pause |
| Which fault caused it? | Every fault near it in time | `recovery_ms` looks only at the peers that a fault touches, and a stuck window hurts the healthy ones |
| Is a window on silent peers excused? | No, but it is also reported apart | Refusing is right then, but the reader still loses the read |
| How do existing scenarios get these targets? | `--pass` on the command line | Their files stay as they were, so results compare with earlier runs |

The checker cannot see the ledger. It calls a window stuck when a peer says that the units are elsewhere while one of the leaf's peers is silent, which may count too many.

## A wrong first version

It judged only reads that began in reach. After a majority returned it showed stalls of 6 and 19 ms, while reads from the outage were still ending over 100 ms later.
Those now count as a stall from the outage's end. They stay out of the share of late reads, as they were late for a good reason.

`error_ms` excuses both edges of a fault, and the 300 ms of our recorded power cuts would hide a whole stall of 250. `real-cuts.faults.toml` claims 50 ms, and `many-hosts.py` fails if a step comes later than that.

## The first results

`real-cuts` at 908203c, in namespaces on one shared host (load average 25 to 47), in a debug build, with about 2,900 reads a second. No window was stuck, and no read was refused.

| Seed | Late | Longest stall, ms | When the majority returns, ms | Refill p99, ms |
|---|---|---|---|---|
| 1 (the generator ran 15 ms late at p99) | 0.015% | 244 | 244 | 23 |
| 2 | None | 145 | 38 | 5 |
| 3 | None | 146 | 15 | 9 |
