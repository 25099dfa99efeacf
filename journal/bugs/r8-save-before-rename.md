# A save just before the rename was lost

Area: get. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

With each rename held for a second, a save between the check and the rename was gone, with exit 0.

## Cause

The check and the rename were two steps.

## Fix

The old and new files exchange names, and the old one is hashed again where no save can reach it. Unless it is still the copy's, it is kept as `NAME.kept-N` and named.

## Test

`a_save_after_the_last_look_is_kept_and_named` in `download/displace.rs`.

## Tried and dropped

Putting the saved file back was designed and not built: the new file can be opened between the two exchanges, which is the same race again.

## Cost

Each file that is replaced or deleted is read twice.
