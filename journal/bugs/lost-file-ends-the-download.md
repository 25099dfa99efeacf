# One file that no mirror has ends a whole download

Area: get. State: open.

Release 0.5 has it too.

## Found by

[A trial of the store by hash](../trying-the-store.md).

## How it shows

A mirror has 1,499 of 1,500 frames, and the publisher is off. `get` exits with 6 after 126 to 189 frames. With the publisher on, it brings all 1,499.
A second mirror gained some frames at each attempt. After 57 s it had all 1,499, but not the file of 30 MiB that came last.

## Cause

A mirror answers `NotHere` both for a file that it lacks and for a version that it does not know. A download takes that for the second, and stops.

## What a fix needs

A refusal that names the one file. Carrying on after every `NotHere` was not tried: for a version that nobody has, each file would ask the grantors for fresh routes.

## Script

`scripts/known-bugs/sharing/lost-file-ends-the-download.py`.
