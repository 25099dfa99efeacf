# After a logout, a watch ended at its next version

Area: watching. State: fixed.

## Found by

An independent tester of a studio's week.

## How it showed

`share --watch &` and then `exit`. The watch published one more version and exited 1, with nothing in `status`.

## Cause

Printing the version's line to a dead terminal failed. That counted as a failure of the publication, and also skipped the call to the mirrors.

## Fix

Under `share --watch`, a failure to report a version that is published is only noted. `get --watch` had the same fault, until no command's output could end its work.

## Test

`watching::a_watch_whose_output_is_gone_goes_on` and, for `get --watch`, its namesake in `copies::trouble`, in `tests/cli`.
