# A command that was suspended blames a mirror or the grantors

Area: mirrors. State: fixed.

## Found by

`a_wait_outlasts_the_pruning_of_its_version`, which failed once on an overloaded machine.

## How it showed

A `share --wait` that had been stopped for some seconds exited 6 on waking, though the mirror had the files. That run kept no message.

We then stopped commands for 25 s, at even steps through their lives. 3 of 82 `mirror verify` exited 6, with "the grantors are overloaded". None of 82 `share --wait`, 59 `put --wait` or 59 `get` failed.

## Cause

Our first guess was that a call's limit counts a pause. In general it does not. Reading found three places that did:

- A call's time began before the link had it, and the link saw a pause only from when it next meant to wake.
- A nudge, an offer or a question to a mirror had a plain timeout, and one failure was final. The mirror also drops a handshake that takes 5 s.
- The wait's limits for silence and for failure went by the wall, and could judge a report from before the pause.

The first fits `mirror verify`. Which of them failed the test is not known.

## Fix

A new call is due at once, and its time begins at the link unless it had to queue. `RunTime` counts only the time in which this process ran, and the wait goes by it. An exchange that fails across a pause is repeated once.

Longer timeouts would not do, as the other side gives up too. On a machine that starves the command for over a second, a dead mirror now takes twice as long to be reported.

## Test

`paused.rs` among the client's tests, `a_stop_just_after_a_call_on_a_quiet_link_takes_none_of_its_time`, and the tests of `RunTime`. The wait's use of that clock has no test of its own.
