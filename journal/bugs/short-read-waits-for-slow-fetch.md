# A short read waits for a mirror's slow fetch

Area: on-demand. State: open.

It costs time, and no unit or right answer.

## Found by

The work on [stalled mirrors](../stalled-mirrors.md).

## How it shows

An on-demand mirror has a thin link to the publisher, its reader has a quick one, and there is no full mirror. A read of at most 256 KiB waits for the fetch, for up to a minute.

## Cause

At 20 kB/s, a read of 60 kB took 3.2 to 3.3 s, and the link carried 60.4 kB. So the wait is the transfer itself, and nothing stalls or is sent twice.
Only long reads are offered to the publisher. It paces those by how fast their replies leave, and a short reply leaves at once into the socket's buffer.

## Tried

A build sent short reads to the publisher too, once the mirror said "still fetching".

| At 20 kB/s | Before | With that build |
|---|---|---|
| 60 kB | 3.2 to 3.3 s | 3.2 to 3.5 s |
| 200 kB | 10.8 s | 4.3 s |

The mirror first says that after 2 s, and the reader only then dials the publisher, so it moves at the second notice. In three of the four runs the first read took 0.2 s or less, as it left the mirror.

It was not kept. It does not pass the script, and nothing would pace such reads where the thin link is a laptop's own, behind a farm. A receipt from the reader would let the publisher time a short reply. That is a new message, and was not built.

## Test

`scripts/known-bugs/sharing/short-read-waits-for-slow-fetch.py`, an expected failure.
