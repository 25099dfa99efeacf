# Time on a crowded path

A link whose queue holds 1.5 s makes each round trip that long, and loses packets. Peers were [already excused](slow-but-alive.md#a-crowd-loses-packets) such a path. [The grantors](bugs/own-download-hides-the-grantors.md) and [a peer behind a relay](bugs/busy-laptop-is-lost-behind-relay.md) were not, and [a mere cut earned too much](bugs/late-socket-prolongs-a-read.md).

Longer limits for all would slow every true refusal, so they were not tried. All three now follow one rule: only a slow answer from the other *machine* earns time, and any quick answer takes it back. A frozen or busy process earns none, since its kernel answers at once.

| Path | The sign | What it earns |
|---|---|---|
| To a grantor | The socket takes over 250 ms | Each call gets up to 30 s more, reached at a round trip of 500 ms. A read's wait for routes gets the same |
| To a peer | The same | The same, as before. The dial is now kept past 5 s, since a new one would queue again |
| Through a relay | The relay has no leg of the peer, but is carrying its bytes, and says so twice a second for up to 15 s | As for a slow socket |

Calls first got only 16 times the excess over 250 ms. The script still failed in 2 plays of 8, after 9 and 13 s, and I blamed that factor. With the peers' formula, which is kept so that there is one, it failed in 2 plays of 6. A log showed the cause. A grantor had given up on a handshake, and its hang-up arrived right behind its last message. That passed for a quick answer. Of failures, only a refused socket now counts as one. The script then passed 10 plays of 10, and that of the relay 6 of 6.

## Cost, and what is left

Where every round trip takes 600 ms, as by satellite, "no majority" comes after 30 to 36 s and not 6. A relay takes one more lock for each turn of a call.

A `join`, a `put` and a mirror's upkeep keep their own limits for a dial.
