# A withdrawn file of which the group has no trace returns

Open.

## How it shows

The trace is missing if release 0.5 withdrew the file, if it fell beyond the group's bounds, or if the group was restored from an earlier backup.
[Most old copies are refused](../emptied-folders-and-old-copies.md#old-copies) in the first two cases. These three were published, with exit code 0:

- The file was copied by hand into a folder that has a record.
- An old copy was shared with `--path secret`, where all of `secret` had been withdrawn.
- After a restore, a copy with no record was shared whole.

## Not fixed

With a trace each is refused, so these are bugs and no limits.

| Option | Why not |
|---|---|
| Refuse every new file in a share with a gap | That is all new work, in every share that was upgraded or restored |
| Count a restore as a gap | It ends the third way. But each owner who rebuilds a folder after the disaster is refused its new files, whether or not anything was withdrawn |
| Keep all traces | The grantors' memory would have no bound, and release 0.5 made none |
| Keep the traces with the versions, where mirrors copy them | This would outlast a restore and the bounds. It changes the stored format and the mirrors, and was not built |

## Test

`sharing/untraced-file-returns-by-hand` and `sharing/restore-forgets-withdrawal` in `scripts/known-bugs` are expected failures. In their controls the trace exists, and the file stays withdrawn.
