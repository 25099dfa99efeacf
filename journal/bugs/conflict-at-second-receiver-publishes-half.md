# A conflict at the second receiver publishes half of a `submit`

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

Two owners each receive a part. An artist moves a plate from the first part to the second, and changes a script there that the first owner has changed too. The deletion is published, and the rest is refused. The plate is nowhere in the share.

## Cause

A receiver asked the share about a path only if its folder showed a conflict. One whose folder was behind called the change ready, and refused it at the commit.

## Fix

A receiver of a part judges each change from a copy by the share before it calls it ready. A receiver of the whole share pays nothing.

The plan was to ask at the first look. But a long file's first look holds up its connection, so 1,000 frames would have waited for 1,000 round trips to the grantors. And a file that an earlier try has staged gets no first look. At the end of each change the questions go in batches, and the answer is fresher.

A conflict that arises between that answer and the commit still splits a delivery, as the manual says. Ending that needs a new message.

## Test

`a_conflict_that_one_receivers_folder_does_not_show_publishes_nothing_at_the_other` in `tests/cli/writes/unshared.rs`.
