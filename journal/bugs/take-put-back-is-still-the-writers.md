# A late `put` replaced a take that its owner had put back with its exact time

Area: writes. State: fixed.

## Found by

A reading of the code, when [the same with a new time](writer-replaced-a-restored-file.md) was mended.

## How it showed

The owner moved a delivered take away, shared a fix, and then moved the take back. The writer's late `put` replaced it, with no `--overwrite`.

## Cause

Only the file's present bytes and time were compared with the receiver's log. Nothing recorded that another file had been there.

## Fix

`share` marks each delivered file whose path it finds with another size or time, and so does a delivery that overwrites one. A marked file is never its writer's again. The marks go when the capability is revoked.

An entry in the log was weighed. But `share` is another process, and the receiver appends there outside the folder's turn. So each mark is an empty file. Only whole seconds are compared, as an owner who sees the folder through sshfs would otherwise disown every file.

A file that is swapped and put back between two `share` commands leaves no mark. The share has then never had anything else. Each `share` in a receiver's folder reads its log once more, and looks at each file of a live writer. That was not timed.

## Test

`a_take_that_its_owner_puts_back_with_its_exact_time_is_no_longer_the_writers` in `tests/cli/writes/replacing.rs`.
