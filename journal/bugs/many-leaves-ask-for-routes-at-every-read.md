# A program with over 256 leaves asked for routes before every read

Area: reading. State: fixed.

## Found by

Reading the client's code, while tracing [the busy dispatcher](busy-dispatcher-starves-other-jobs.md).

## How it showed

That scenario was played with a limit on leaves that allows all 700, on eight cores that nothing else used. Of 12,000 reads a second, 6,300 to 7,600 were served by the end. The p99 had reached 6.3 s after 12 s, and was still rising.

## Cause

`Client::capability` kept the routes of the latest 256 capabilities. A caller that took turns among more, and held no handles, found none of them kept. Each read then queued for a grantor's answer.

## Fix

A capability is also kept while it was asked for in the last 9 s, up to 16,384. The same run then kept up, with a p99 of 0.3 to 0.8 s in each second.
A link follows at most 1,024 capabilities. At that limit the kept ones make way, so only the handles that a caller holds count against it.

## Cost

The client holds more routes and listings, until a later call finds them idle.
The reads that are now served take processor time: 9.9% of the plain jobs' reads in the same process were late, for 2.7% before. Each figure is from one run, in which the lab's generator was about 50 ms late at p99.

## Test

The client's tests: `a_dispatcher_keeps_the_routes_of_all_its_leaves_until_they_are_idle` failed without the fix. `only_handles_that_are_held_count_against_the_limit_on_following_capabilities` guards the limit.
