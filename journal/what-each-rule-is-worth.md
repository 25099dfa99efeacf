# What each of the scheduler's rules is worth

The scheduler was to end smaller than in release 0.7. **That is missed.** `crates/scheduler/src` has about 4,300 lines, against 3,333, both by `wc -l` with their unit tests.
We hoped that [admission](admission.md) and [pacing](pacing-a-crowd.md) had made older rules needless, so we took 42 out, one at a time. None could go.

The commit "Try each rule of the scheduler, and remedies for a swamped reader, behind a variable" has the switches. `TRIAL=stall cargo test -p countdown-scheduler` takes one out.

## The scheduler's own tests need 31

| Switch | The rule | Without it |
|---|---|---|
| `pacer`, `batch`, `held`, `crowded_half`, `common_queue` | The rules of pacing | A crowd misses its 90 or 95% in time |
| `cleared` | A peer's word that it has no crowd | A job on a slow path is taken for a crowd |
| `stall` | A silence counts as path | Jobs on stalling paths fall behind |
| `starved_queue` | 250 ms of requests for a starved reader | It does not keep up, so `stall` has not replaced this |
| `starved_patience`, `patience`, `own_stall`, `transfer_time` | More time before a peer counts as silent | Only the tests of each rule itself fail |
| `ping_delay`, `samples`, `frame_wait` | When to ping, and what a pong shows | Their own tests fail, and a crowd's |
| `others` | Bytes on one connection excuse another | A stream does not add its second mirror as it should |
| `promote` | A read that was passed over for 9 s takes its turn | Reads starve in a backlog that grows slowly |
| `level`, `quicker`, `has_a_choice`, `handicap` | Moves between peers | Two to seven stories each, a crowd's among them |
| `warm`, `free_home`, `slow_fetches`, `dry` | How many depots a folder uses | One or two stories each |
| `holds_units` | A depot that is gone keeps its place | It is replaced too soon |
| `give_up_lane`, `trickle` | Leaving a hung or slow mirror | A backlog is refused, or a download waits |
| `in_vain`, `have_left`, `refuse_backlog` | Ending a hopeless backlog | It is told late |

## The client's tests need five more

These are `doubt`, `first_connected`, `woke`, `past_mirrors` and `interleaved`. Each has a test in `crates/client/tests`.

## The simulated farm needs three more

| Taken out | Cold mirrors on full processors, % late | A cold start with four seeds, % late | A third of the mirrors die |
|---|---|---|---|
| Nothing | 7.4 | 0.77, 0.64, 0.70, 0.72 | Passes |
| `dry_half`: half the queue without units | 15.0 | 0.87, 0.45, 0.52, 0.63 | Passes |
| `misses`: hits may pass misses | 11.1 | 1.75, 1.33, 0.89, 0.40 | Passes |
| `unsourced_pace`: a file with no source is asked for now and then | 7.4 | The same as with nothing out | Fails, with 0.21 and 0.75% late |

## Three are not judged

Without `lag_bytes`, `lacking` or `reviews`, those tests pass and the farm's figures are the same to the last digit. So it probably never reaches them.
They are for long reads at a lagging peer, a mirror that lacks one file's sources, and floods of news. We played no real scenario without them, and together they are about 30 lines, so they stay.

**A wrong guess:** that the new rules overlap the old. The growth since 0.7 is in new cases: pacing, orderly stops, sites, lossy paths and copies that yield. A smaller scheduler needs fewer cases or another design.

## The read that waited 9.8 s

[One crowded run](faults-among-windows-and-previews.md) had reads passed over for that long. This is from the code, and was not reproduced.
In a crowd, `held` keeps a leaf's old reads back until none has been passed over for a second. A steady reader whose waits stay over 100 ms never has such a second.
Only `promote` then ends the wait, at 9 s, and the rest is the read's turn. So the wait is bounded, and is the price of serving new reads first. Patient reads are never held.
