# An on-demand mirror that is cut off from its sources holds a miss for a second

Area: on-demand. State: fixed.

## Found by

An independent checker, [on idle cores](../runs-on-idle-cores.md): 97 reads were late so.

## How it shows

The reader reaches the publisher, and the mirror does not. Five small reads took 1.03 to 1.07 s each, against 0.03.
A reader that goes on running then avoids the mirror for 2 s, and for twice as long each time, up to 30.

## Cause

A fetch waits a second for a silent source. The mirror cannot tell a cut from a stall, nor whether its reader reaches any other peer.

## Tried

A limit of 143 ms. The reads then took 0.18 to 0.19 s, and the command line's 28 tests of on-demand mirrors passed.
But a reader that reaches only the mirror was refused in two tries of three when the publisher paused for 0.6 s. With the full second, all three were served. So it was not kept.

Not built: saying early that the fetch is slow, where a full mirror exists. A farm whose firewall drops packets would then spend 5 s on that mirror at each false alarm.
A safe cure has the reader find another peer before it leaves, which needs a new message.

## Fix

The mirror says that no source answers, and its fetch goes on. That is not final, so a reader that reaches no other peer asks again. See [what a mirror tells a reader](../stalled-mirrors.md).

## Test

`a_mirror_says_that_no_source_answers_before_its_fetch_gives_up` in `tests/cli/on_demand/stalls.rs`, and `a_mirror_with_no_source_is_left_at_once_if_the_publisher_has_room` in `crates/client/tests/client/thin_link.rs`.
