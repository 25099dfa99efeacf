# An absent mirror kept an unshared copy for good

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`unshare` said that the mirror would free its disk when it started. The name was shared again first. The mirror kept its files, and was in no list.

## Cause

Sharing again dismisses the mirrors, and a dismissed mirror deletes nothing.

## Fix

`share` does not take an `unshare` back unasked. It waits until each mirror has deleted its copy or has said why it keeps that, and exits with 6 if one is off. With `--allow-unmirrored`, or after `mirror remove`, it goes ahead. It names each mirror that it dismisses with a copy.

## Tried and dropped

A first fix only named the mirror. Keeping it appointed would give it the new files unasked. Having it delete later needs proof of another copy of the ended version, and a publisher that has edited its folder has none, so the files would stay with no command left to free them.

## Cost and limits

A mirror that is off holds up the next `share` of that name. A program that publishes through the Rust library is not held up. A dismissed mirror's copy goes by hand, or by `mirror add` and `prune`.

## Test

`sharing_again_waits_for_a_mirror_that_has_yet_to_delete_the_unshared_copy` and `sharing_again_names_a_mirror_that_will_not_delete_the_unshared_copy_after_all` in `tests/cli/pruning/last_copies.rs`.
