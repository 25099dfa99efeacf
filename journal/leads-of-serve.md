# Leads on waits and overload

| Lead | What was tried | Result |
|---|---|---|
| Four runs of an independent checker had reads that ended after 11.9 to 13.3 s | Their seeds were played again, each on four idle cores, and two of them twice | All passed every check. In the first four, no read took over 9.1 s. [An earlier fix](bugs/one-lost-packet-makes-reads-hang.md) fits three of them. The late "no majority" of the fourth did not recur, so it is not traced. One of four new seeds shows [what is left](bugs/losses-after-a-cut-prolong-a-read.md) |
| Jobs behind a thin link take the peer for dead | 40 jobs each read 600 kB through 4 Mbit/s with a queue of 500 ms, under BBR. Three runs started them together, and three 0.2 s apart | None of the 240 failed. The one earlier failure was under Reno, which was not played again |
| Four silent peers hold a whole window | Read only | [A limit](bugs/frozen-peers-get-returned-units.md). A silent peer may still spend its units, so giving them to another would pass the bound of 64. Smaller parts would take more silent peers, but slow every leaf |
| A leader that falls in a crowd makes reads late | Read only | It stays [an expected failure](bugs/late-reads.md). The waits grow with the packets that the leader's card cannot pass |
| A killed leader held refills for 451 ms at p99 on 499 machines | Read only. `speed/leader-killed.toml` overloaded eight cores from its first second | Not traced. [A small failover](bugs/late-reads.md) was |
| Jobs with long reads fall behind in a surge | Read only | [The commit that was not landed](starved-readers.md#not-landed) takes a stream from 610 ms to under 450. That is speed work, so it stays out |
