# Python's `put` of a list said that nothing was published, though a part was

Area: python. State: fixed.

## Found by

An independent tester of editing.

## How it shows

`fs.put` gets three frames, and the last one's name is taken. It raises "nothing was published", but the first two are in the share.

## Cause

It ran one `countdown put` for each source.

## Fix

It passes all sources to one command, which calls `Client::put_all`. Gathering them in a temporary folder would have needed no Rust. But it copies across disks, and loses the bases of files that lie in a fetched copy. Targets under several capabilities cannot be one delivery, and now raise before anything is sent.

## Test

`test_several_sources_are_one_delivery` in `python/tests/test_putting.py`.
