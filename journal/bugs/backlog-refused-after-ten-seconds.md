# A read in a backlog is refused after more than 10 s

Area: reading. State: fixed.

It cost time, and gave no wrong answer.

At `3a4267d4`, seed 45 of `cargo test -p countdown-sim --lib -- fleets` fails. No other failed in that run of 120 seeds, which skipped the three that came after it on its thread. A short read under an ordinary capability was refused after 10.459 s, as its window was held by another peer.
The simulation allows any read 10 s.

A trace shows that the scheduler put off that leaf's deadlines 230 times. Of those, 185 were in `note_progress`, which gives a request 5 s more whenever one ahead of it on the connection is served, or a frame grows.
Some of the leaf's reads were refused at 8.95 s, and others at 10.24 to 10.45 s.

The manual promises an end within 10 s of the last progress, which this kept. Giving short reads no time for others' progress would refuse long lists and bursts on a thin link. Counting from the last progress would ease the simulation.

So a backlog now loses the time that it has earned once every peer that has its reads says that the window is held elsewhere. Callers that block keep it. Seed 45 then passed, and
`a_backlog_loses_the_time_that_it_had_earned_once_the_window_is_held_elsewhere` is the scheduler's story. A backlog that is being served can still take over 10 s.
