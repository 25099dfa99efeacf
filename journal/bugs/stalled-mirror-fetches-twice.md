# The publisher sends a file twice beside a mirror that stalls

Area: on-demand. State: open.

It costs bytes and time, and no unit or right answer.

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

For two more seconds such a read is now [only offered](../stalled-mirrors.md) to the publisher, and a thin link takes few of those. The first is always taken, so its bytes are still sent twice.
Mirrors' own fetches are not offered, and leave a silent mirror as before.

## Test

`scripts/known-bugs/sharing/stalled-mirror-fetches-twice.py`. Its control shows the bug too, also in release 0.7: with no stall, a fetch of 1 MB at 200 kB/s had the publisher send 1.8 MB. Why is not traced.

Those two tests also hid two other faults, which are [mended](../starved-mirror-tests.md). The first now counts the publisher's bytes on a simulated clock.
The second still fails on a machine that is starved enough, by this bug: readers that leave the mirror share the thin link with its fetches.
