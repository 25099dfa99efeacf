# A reader that fell a little behind had reads refused

Area: reading. State: fixed.

On hundreds of machines, busy jobs with long round trips were told that the peers were overloaded. A fixed bound on open reads capped their rate, and any backlog that grew for 2 s lost its oldest reads.
A read that got no unit could also last 14 s, as replies to other leaves put off its deadline.

[The entry](../starved-readers.md) has the new rules, their tests, and what they cost in heavy overload.
