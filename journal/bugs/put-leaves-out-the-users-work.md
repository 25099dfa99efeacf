# A put in a fetched folder left out its user's own files

Area: writes. State: fixed.

## Found by

[An independent tester of the writer's side](../testing-the-writers-side.md), before release 0.8.

## How it showed

Each of these exited with 0, and left the share without a file that release 0.7 would have sent:

- A job delivered a frame, the owner deleted it, and the job rendered it again with a new log.
- A new folder took the path of an old copy, and had a file with the bytes that were once fetched there.
- `put --wait` published a slip and then failed. The user undid the slip, edited another file, and put again.
- A frame that the folder had trimmed was rendered again.

With no other edit, a plain `put` of a file that the share had lost was refused instead.

## Cause

Equal bytes were taken to mean that the user had not put the file there.

## Fix

A file is left out only if it is the very one that `get` wrote, by the identity in its mark. All else is sent, and `--replace` still replaces only the version that the folder last had. A plain `put` keeps its ordinary right to create files and replace its own.

A `put` marks each edited path before it sends, since it may never learn the outcome. It notes the result before it waits for mirrors, and forgets the frames that it has trimmed.

The cost is one more sync of the record, and a unit for each earlier file of the user's at every `put`, as in release 0.7. If a colleague has changed such a file, `put` exits with 2 until the folder has fetched that.

## Test

`tests/cli/writes/edits.rs`, from `the_users_own_work_is_never_left_out` on.
