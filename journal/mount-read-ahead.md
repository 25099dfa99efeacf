# Reading ahead from frame to frame

Replaced by [one-pipeline.md](one-pipeline.md).

**Problem.** The mount should read at half of `get`'s rate or better, and a whole file may cost at
most 1.1 units a MiB plus one. `scripts/time-tools.py` on the first version (8aaf209) showed that one
large file was never the difficulty: 1 GiB took 1.40 s against 1.68 s for `get`. Sequences were.
Read-ahead starts at a file's third block, so each frame began with round trips made one at a time,
while `get` has many files in flight.

| Option | Verdict |
|---|---|
| Read ahead only inside a file (8aaf209) | Built. Wastes nothing at a frame's end, but see the table below |
| After two frames in a row, always fetch the next 8 | Not built. A job that reads 10 small frames of 100 would pay 18 units where it may pay 10.3, and a count sized for it would run out |
| Stake guesses only from what the cost bound leaves over (2264acd) | Built, and kept |

A whole file really costs a unit for each MiB begun. What the bound allows beyond that is 1.8 units
for an 8 MiB frame, and 0.034 for one of 32 KiB. That is the credit. A guess takes from it, and is
paid back when its frame is read whole. So large frames are read ahead after the second, small ones
after some thirty, and a reader that only reads headers earns nothing. The bound holds wherever the
reader stops; `sequences.rs` tests that for six sizes and four lengths of run.

Medians of 5, with ranges, on a shared 32-core AMD EPYC machine at a load of 30 to 70. One peer on
loopback, files on tmpfs, one reader with 128 KiB reads. `get` also writes what it fetches.

| Input | Inside a file | `get` in that run | With stakes | `get` in that run |
|---|---|---|---|---|
| 100 frames of 8 MiB | 2.02 s (1.89 to 3.22) | 1.10 s | 1.14 s (1.13 to 1.26) | 1.23 s |
| 2,000 files of 32 KiB | 2.00 s (1.90 to 2.09) | 0.33 s | 0.92 s (0.67 to 1.11) | 0.33 s |

Both versions spent exactly 800 and 2,000 units.

**What is left.** Small files still come at about a third of `get`'s rate, 0.46 ms each. Each takes a
look-up, an open, a read and a release through the kernel, one after another. That is the likely
cause, but it was not profiled. The gateway, and so Python, does not read across frames: the same 100
frames take Python 2.8 s.
