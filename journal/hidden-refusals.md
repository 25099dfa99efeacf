# Refusals that tools hide

How a probe is recognized, and who is refused after one, was replaced by [one rule](refusals-in-sequences.md).

**Problem.** With 2 units left, `ffmpeg -xerror` on a mount made 2 frames of 48 and exited with 0. It measures a sequence by
looking up frames, and takes any failure for a missing one. The two look-ups that succeeded had cached their frames, so no read was
ever refused. The gateway was thought to be safe, and was not: if the peer came back between the first probe and the second, ffmpeg
started one frame late, made 47, and exited with 0.

## The mount

| Option | Why not |
|---|---|
| List the folder at the first or second look-up | One frame among 100,000 must cost one unit, and a listing can be refused too |
| Answer a refused look-up with a made-up entry | `stat` would give a wrong size, and missing names would exist |
| Refuse the sequence to everyone until the look-up succeeds | Takes cached frames from other jobs. And another process's look-up, or a top-up at the wrong moment, lets the short clip through |
| Fail only the next open | Not tried. A tool that opens the first frame to learn the format may ignore a failure there, and open it again |
| **Refuse the process that measured** | Chosen |

A process has measured if it was refused a frame's look-up before it opened any frame of that sequence, and then opens a frame before
the last one that it looked up. A program that opens frame after frame never does that, so it carries on after a refusal. The price
is two reads of `/proc` for each look-up or open of a numbered file, since the kernel names only the thread.

No such rule covers every tool, so the mount also counts its refusals, and `unmount --check` fails if there were any. That is not the
default, because a job that was topped up and finished would begin to fail at its last line.

## The gateway

A probe carries no sign of its process. So while the listing is refused for a reason that may pass, each of ffmpeg's probes finds a
frame with a broken body. ffmpeg then either finds no end and fails, or gets the listing, and reads from the right first frame.

## A replaced file is not corrupt

The peer already knew that a newer version had overwritten the file, and said `Corrupt` all the same. It now has an outcome of its
own, `replaced`. The exit code, the status and the Python base class stay, since scripts test them and no copy does verify.

## What a background mount kept

Under `flock`, it held the job's lock for as long as it ran. It also kept the job's environment, umask and blocked signals, and its
unmounter stayed in the job's session. Its resource limits and control group are left alone: those are the scheduler's to set.

## A test that failed under load

`metrics_count_reads_and_health_follows_the_majority` failed in 3 of 108 runs, twelve at a time on a busy machine, for two reasons.
Both were faults of the metrics, and the test is unchanged.

- A peer counted a reply after writing it. The reader could exit and scrape first. It now counts before.
- A restarted grantor is held back until it has checked its disk with the others, and meanwhile left out `countdown_grantor_ledger_parked`.
