# `submit` refuses a folder of a container's image

Area: writes. State: open.

## Found by

An independent tester who tried the faults of other systems, on release 0.8.

## How it shows

In a container, the first `submit` is refused if the folder that `get` filled was part of the image. The image has an empty working folder, as `WORKDIR` makes one. An artist runs `get --delete` into it, changes a file, and submits. `submit` exits with 2, as "this folder was moved or copied". Nothing was: overlayfs copied the folder up at the first write of `get`, which gave it a new time of birth.

## Cause

From reading release 0.8. `Identity::of_copy` in `crates/copies/src/marks.rs` uses the time of birth. `kept/opening.rs` reads that before the first write makes overlayfs copy the folder up.

## Fix

None has been tried yet. The rule that a fix must keep:

> A folder that has not moved keeps its identity.

## Test

`scripts/known-bugs/writes/submit-refuses-a-folder-of-the-image.py` is expected to fail.
