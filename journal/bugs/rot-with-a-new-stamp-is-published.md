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

It was built once more for exFAT and sshfs alone, in 6ad5e3f9, as a question that `touch` answers. That held the rot. But it also held each ordinary `cp -p` of a take with the same size and date, even beside a watch that had seen the write, and so failed `share_and_a_watch_notice_an_overwrite_that_keeps_the_size_and_the_only_time`. It was taken back too.

A note of the stamp under which a read met the damage would mend the case where a read comes first. That was not built.

## Fix

Each copy that an owner shares is stored with 8 more bytes: a digest of its inode's number and birth, and one of its mode, owners and number of names. Other bytes in the same inode, under the same size and date, are an edit only if the name and the second digest are as they were: then nothing but a write can have moved the time of change. Otherwise the file is held, with its old name, and `share` publishes the rest and exits with 2 until `touch`.

The plan was to store the stamp without its time of change. That has no birth, and ext4 gives a deleted file's number to the next, so a reproducible build's renamed output would have passed for rot. Packing both into the present 8 bytes would have left a stamp 12 sure bits on FAT. A file from an earlier release gets the digests at its next `share`.

The cost is a question for an edit in place that keeps the size and date, and also changes the name or mode.

A `--path` that has only the new name looks for the old one too. The first fix searched that file's folder and those above it. It missed a move from elsewhere, a move into a new folder that is shared whole, and a move over another file.

Now it also searches each folder of the last version that was stored after the file's birth. A record that names an inode cannot be older than that inode, and nor can the records above it. The dates of the library's packs tell, so nothing more is stored.

| Way | Processor time of `share --path` for one new frame, among 200,000 files |
|---|---|
| Read the whole version | 191 to 234 ms |
| Keep an index of inodes | A write in every publication, and a new file to keep sound |
| **Read what was stored since the file's birth** | 47 to 55 ms, against 46 to 52 with the first fix |

Those are three runs each of a test build, on a busy machine. The first row is what a file costs that is older than the share.

If the folder's disk has a clock that is ahead of the home's, a file that was published within that lead is sought only as by the first fix.

**Left:** tmpfs, exFAT and sshfs. And a rename or `chmod` before the first `share` by release 0.8.

## Why the rest has no fix

On those three disks a write through a mapping, or one that puts the date back, changes the bytes and no stamp. That is all that rot does, and calling both damage was built and failed. Before the first `share` by release 0.8 the inode was not stored.

## Test

`tests/cli/publishing/held_files.rs` has five kinds of change, three moves under `--path`, a watch, and the twins. `scripts/known-bugs/writes/rot-with-a-new-stamp-is-published.py` rots a file on tmpfs, and is expected to fail.
