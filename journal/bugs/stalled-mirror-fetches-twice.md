# The publisher sends a file twice beside a mirror that stalls

Open. It costs bytes and time, and no unit or right answer.

## Found by

Two of the project's tests, on a starved machine.

## How it shows

An on-demand mirror is paused in the middle of a fetch. Its reader gets the file from the publisher, and the fetch ends too.
With 24 tests at once on two cores of a busy machine, `a_file_that_only_the_publisher_has_passes_through_one_of_many_mirrors` failed in 5 runs of 8, and `a_slow_laptop_sends_a_version_once_and_no_mount_fails` in one.

Each choice of the publisher was then logged in 16 starved runs of the first, of which four failed. In each, the mirror through which the file passes had been silent, or had lacked the grantors, for all of the half second that other mirrors wait for it.
They then fetched from the publisher. After a lack of units they also avoid that mirror for 2 s.

## Cause

A starved mirror looks like a frozen one, and leaving a frozen one is what keeps reads within 200 ms.

## Tried

Long reads [spare a thin or untimed publisher for a second](../thin-publishers.md#a-mirror-that-stalls). Sparing a fast one too would make every miss wait that long beside one frozen mirror, and so trade promise 4 for bytes.

## Test

`scripts/known-bugs/sharing/stalled-mirror-fetches-twice.py`.

The first test above now pings the mirrors while it reads. Its bound is the same, and a round that breaks it is played again only if a mirror took 200 ms or lacked the grantors.
It then passed six starved runs of six. With the choice of one mirror taken out of the product, it failed in its first round.

## A read that failed

At ff09c4dc `a_slow_laptop_sends_a_version_once_and_no_mount_fails` failed once, in a full run beside builds and other tests. A mount gave EIO, and a log of that moment says that no peer was reachable.
This bug is the likely cause: readers that leave the mirror share the thin link with its fetches. That was not traced, and the test is unchanged.
