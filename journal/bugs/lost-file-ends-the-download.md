# One file that no mirror has ends a whole download

Area: get. State: fixed.

Release 0.5 has it too.

## Found by

[A trial of the store by hash](../trying-the-store.md).

## How it shows

A mirror has 1,499 of 1,500 frames, and the publisher is off. `get` exits with 6 after 126 to 189 frames. With the publisher on, it brings all 1,499.
A second mirror gained some frames at each attempt. After 57 s it had all 1,499, but not the file of 30 MiB that came last.

## Cause

A mirror answers `NotHere` both for a file that it lacks and for a version that it does not know. A download takes that for the second, and stops.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A new refusal that names the one file | A mirror that has half of a million files would still refuse the rest one by one, each after a wait for the publisher. So a limit is needed anyway |
| Ask whether the peer knows the version, by a free read of the folder | The same, and a second wait in an outage |
| **Go on for as long as blocks arrive** | Chosen. It was feared to flood the grantors, but questions for routes are already shared and paced |

## Fix

A download skips a file that the running peers lack. It stops once such refusals have gone on for 9 s with no block between them, which is the client's usual limit. Its error names the first such file, and the peers to start.
That also holds if the publisher was killed, so that the routes still name it.

A mirror copies 16,384 files at a time. It finishes the batch with the lost file, and takes later batches at its next attempts.

The price: a large download of a version that nobody has fails after 9 s, and not at once.

## Test

`copies::lost_files::get_brings_all_but_the_file_that_no_running_peer_has`, with the publisher stopped and then killed. Before the fix 223 of 1,499 frames arrived.
