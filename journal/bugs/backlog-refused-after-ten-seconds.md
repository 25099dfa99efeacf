# A read in a backlog is refused after more than 10 s

**Open.** It costs time, and gives no wrong answer.

At `3a4267d4`, seed 45 of `cargo test -p countdown-sim --lib -- fleets` fails. No other failed in that run of 120 seeds, which skipped the three that came after it on its thread. A short read under an ordinary capability was refused after 10.459 s, as its window was held by another peer.
The simulation allows any read 10 s.

A trace shows that the scheduler put off that leaf's deadlines 230 times. Of those, 185 were in `note_progress`, which gives a request 5 s more whenever one ahead of it on the connection is served, or a frame grows.
Some of the leaf's reads were refused at 8.95 s, and others at 10.24 to 10.45 s.

The manual promises an end within 10 s of the last progress, which this seems to keep. So either short reads should gain no time from others' progress, or the simulation should count from the same moment.
The first would refuse bursts on a thin link that are served today. Neither was tried, and no script reproduces it on real processes.
