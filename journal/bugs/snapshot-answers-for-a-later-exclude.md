# A home from a snapshot answers for excludes that it never saw

Area: restore. State: fixed.

## Found by

[A test of the take-up](../testing-the-take-up.md), before release 0.8.

## How it showed

An owner excludes a name after the backup, while no other peer runs. Its home is then put back from an earlier snapshot, and the group is restored. Another owner's first `share` published that name, with exit 0. Release 0.7 asked about it, until the first owner had shared again.

## Cause

An owner's answer to the first `share` ends the doubt about its excludes. Its note shows a copy by its inode and time of birth, and a snapshot keeps both.

## Fix

Each owner now also sends what the records in its folders say of their last publication. If one has a version or a pattern that the group lacks, that owner's excludes stay in doubt. This also covers a note that a power cut has left behind. It costs a needless question if a rehearsal was the last to share the folder.

That left a folder which has gone back too. It was first called unfixable, since no device has a trace of the exclude, and release 0.7 leaks too once that owner has shared again. But that owner's `share` is a chance to give the exclude again, and the question needs no trace: it needs only that no owner is believed without proof.

So each publication also leaves a witness in the runtime folder, as a grantor's disk does: a hash of the boot and the note. An owner answers for its excludes only if that matches. Versions are still taken up without it.

| The home | Its witness | Other owners' new names |
|---|---|---|
| Is current, and has published since the boot | Matches | Pass |
| Went back, with no reboot | Is of a later note | Are asked about |
| Was rebooted or moved, or has never published | Is missing | Are asked about, as in release 0.7 |

Believing an owner that has never published would spare a question, but a snapshot from before its first `share` says the same. Believing nobody is simpler, and would ask after every restore of a share with two owners. A machine that is resumed with its memory passes, and [the promises](../../docs/promises.md#trust) rule that out.

## Test

`a_home_from_a_snapshot_does_not_answer_for_a_later_exclude_that_its_folder_records` and `nor_does_it_if_its_folder_has_gone_back_too` in `tests/cli/restore/taking_up.rs`.
