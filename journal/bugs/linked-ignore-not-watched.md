# A watch missed a new line in a linked `.countdownignore`

Area: watching. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

The file was a link to a list outside the folder. A minute after a line was added there, that file was still published.

## Cause

No event comes for the link's target, and the walk looked at the link itself.

## Fix

The check that the watch makes each second also compares the ignore file's inode, size and time of change, through the link.

Bytes that new excludes take out no longer count as a loss. The guard on the number of files stays, so that a stray `*` does not empty a share.

## Test

`excludes::a_watch_obeys_a_new_line_in_an_ignore_file_that_is_a_link` in `tests/cli`.

## Tried and dropped

The first mend passed its test and not the finder's script. The watch saw the line, but the secret was most of the share's bytes, so the guard against shrinking kept it published.
