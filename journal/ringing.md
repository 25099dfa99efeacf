# A relay that rings without pause

Each ring started a task that lives for up to 5 s, with about a dozen sockets. The relay pays for none of them. An independent check of 727ece5
had a peer at 20,000 descriptors in 2 s.

Only the last option was built.

| Option | |
|---|---|
| A rate limit | A new timer, and a real crowd of readers looks the same |
| A fixed number of calls, and the rest wait | A call tries for a direct path for 3.5 s even after it is through, so 64 places would admit 18 callers a second |
| End the oldest call | On a slow peer, new callers would end each handshake before it finishes |
| **64 places. When all are taken, end the oldest call that already has its connection, or else wait** | |

A crowd is then admitted as fast as handshakes finish, and what it loses is the late attempts at a direct path. How many readers of a large crowd
stay relayed for that reason was not measured. Each relay has its own places, so a bad one holds up no call through another.
