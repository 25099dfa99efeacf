# Rot is published as an edit if the stamp has changed too

Area: publishing. State: open.

## Found by

The authors of the rules for publishing, by reading the code. Release 0.6 has it too.

## How it showed

A file rots, and is renamed or given another mode. The next `share` publishes the rotten bytes. On tmpfs, exFAT and sshfs the rot alone is enough.

## Cause

Rot is known by other bytes under the same stamp. A `chmod` or a rename changes the stamp, and those disks do not stamp every write.

## Fix

[The first fix](rot-published-as-edit.md) covers an unchanged stamp. The rest has the same inode, size and date, a later time of change, and other bytes. So has an edit in place that keeps its date, as by `cp -p` of a reproducible build. No fact tells them apart.

Calling both damage was built, and taken back. It passed this bug's script. But a file that was edited in place, with its size and date kept, was then called damaged: `share` exited with 0, and a read of it exited with 7.

A note of the stamp under which a read met the damage would mend the case where a read comes first. That was not built.

## Test

`scripts/known-bugs/writes/rot-with-a-new-stamp-is-published.py` is expected to fail.
