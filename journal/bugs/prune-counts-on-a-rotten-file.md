# `prune` deletes the last good copy of a file that has rotted at the publisher

Area: publishing. State: fixed.

## Found by

Trying a lead from an independent tester of publishing.

## How it showed

A mirror is narrowed to one shot, and a bit of another shot's frame is flipped in the publisher's ext4 image. `prune` exits with 0, and deletes the mirror's sound frame.

With a full mirror that is one version behind, `prune` drops the last sound version from the ledger. The mirror still had that version's frame 12 s later.

In release 0.6 too: yes, for the narrowed mirror. The other case was not tried there.

## Cause

`Check::Held` goes by sizes and times. Only `unshare` read and synced the copy that it counted on.

## Fix

Unless the latest mirrored version stays on a full mirror, `prune` first has the publisher sync and hash its folder, as `unshare` does. That withdraws a rotten file, so the usual check fails. The hashing now goes on past files that lie in a store, so that it reaches a job's own.

Hashing at every prune would read the whole share for no gain where a full mirror is current. Hashing only the files at risk would need a new request on the wire.

A mirror that carries out a prune later still checks by sizes and times.

## Test

In `tests/cli`: `pruning::last_copies::prune_reads_the_publishers_copy_before_it_frees_a_narrowed_mirror` and `prune_reads_the_publishers_copy_before_a_mirrors_latest_version_goes`. Scripts of both stories, with rot in a real disk image, failed without the fix.
