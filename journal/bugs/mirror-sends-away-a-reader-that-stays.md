# A mirror sent away a reader that had nowhere to go

Area: on-demand. State: fixed.

## Found by

Two tests of on-demand mirrors, on a loaded machine. They ask one mirror and no other peer, and some of their reads were refused as `NoPeer`. Rust's `Capability::read_from` had the same refusals.

## Cause

A mirror whose sources seem silent says so after 20 ms, so that the reader can try a peer that is not cut off. That is a guess, and a starved source looks the same. A wrong guess costs an ordinary reader one more request. For a reader that asks only this mirror it was the final answer.

## Options

| Option | Result |
|---|---|
| Have the tests ask again | Done first. It hid the bug and eased two fault tests, so it was taken back |
| Say it only once a fetch has failed | No guess, but each read in the first second of a cut would wait that second. Not built |
| Let the reader say that it will stay | Chosen. `ToPeer::Insist` goes before such a request, and other reads send nothing more |

The two tests have their first assertions again, and send that frame.

## Test

`a_reader_that_insists_is_not_sent_away_while_the_fetch_goes_on`, in `tests/cli/on_demand/stalls.rs`.
