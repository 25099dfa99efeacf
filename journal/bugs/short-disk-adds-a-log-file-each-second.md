# A grantor with no room for a snapshot adds a log file each second

Area: grantors. State: fixed.

## Found by

An independent tester of the core, on release 0.8.

## How it shows

A disk has room for the log, and not for a snapshot. The grantor leaves and rejoins the group about once a second, and keeps a log file for each time. `status` often shows no trouble.

## Cause

A failed snapshot stopped Raft, and was treated as a failed log. The store was opened again, which begins a segment, and the snapshot was tried at once.

A recovering grantor with no room for the leader's snapshot did the same. A follower in that state was sent the snapshot again without a pause, and said nothing.

## Fix

The store is opened again only if its log has failed. In all three cases the grantor notes the trouble, which `status` shows until a snapshot is stored, and tries again after 0.5 to 16 s. One that cannot write its own snapshot goes on voting, as its log has everything. So three disks that run short together no longer stop the group before they are full.

The log grows meanwhile, and a restart replays all of it.

Rejected: going on in the same segment at a start. The files would stay few, but the grantor would still leave and rejoin each second, and a segment's salt is what tells two runs from one copy apart.

## Test

`crates/grantor/tests/group/short_disk.rs`. The tester's script fails on 0.8.
