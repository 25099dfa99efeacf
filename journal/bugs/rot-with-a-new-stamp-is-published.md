# Rot is published as an edit if the stamp has changed too

Area: publishing. State: open.

## Found by

The authors of the rules for publishing, by reading the code. Release 0.6 has it too.

## How it showed

A file rots, and is renamed or given another mode. The next `share` publishes the rotten bytes. On tmpfs, exFAT and sshfs the rot alone is enough.

## Cause

Rot is known by other bytes under the same stamp. A `chmod` or a rename changes the stamp, and those disks do not stamp every write.

## Earlier attempts

[The first fix](rot-published-as-edit.md) covers an unchanged stamp. The rest has the same inode, size and date, a later time of change, and other bytes. So has an edit in place that keeps its date, as by `cp -p` of a reproducible build. No fact tells them apart.

Calling both damage was built, and taken back. It passed this bug's script. But a file that was edited in place, with its size and date kept, was then called damaged: `share` exited with 0, and a read of it exited with 7.

A note of the stamp under which a read met the damage would mend the case where a read comes first. That was not built.

## Fix

Each copy that an owner shares is stored with 8 more bytes: a digest of its inode's number and birth, and one of its mode, owners and number of names. Other bytes in the same inode, under the same size and date, are an edit only if the name and the second digest are as they were: then nothing but a write can have moved the time of change. Otherwise the file is held, with its old name, and `share` publishes the rest and exits with 2 until `touch`.

The plan was to store the stamp without its time of change. That has no birth, and ext4 gives a deleted file's number to the next, so a reproducible build's renamed output would have passed for rot. Packing both into the present 8 bytes would have left a stamp 12 sure bits on FAT. A file from an earlier release gets the digests at its next `share`.

The cost is a question for an edit in place that keeps the size and date, and also changes the name or mode.

A `--path` that has only the new name now looks for the old one in that file's folder and those above it, which the run reads anyway.

**Left:** tmpfs, exFAT and sshfs. A `--path` that has only the new name of a file from some other folder. And a rename or `chmod` before the first `share` by release 0.8.

## Why the rest stays

On those three disks a write through a mapping, or one that puts the date back, changes the bytes and no stamp. That is all that rot does, and calling both damage was built and failed. Before the first `share` by release 0.8 the inode was not stored.

The move could be caught, by reading the whole version for each new frame, or by an index of inodes that every publication would keep. Both make `--path` slower for all, for a case in which the old name stays in the share with its sound hash.

## Test

`tests/cli/publishing/held_files.rs` has five kinds of change, a watch, and the twins. `scripts/known-bugs/writes/rot-with-a-new-stamp-is-published.py` moves the file to another folder and shares the new name alone, and is expected to fail.
