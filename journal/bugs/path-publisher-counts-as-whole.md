# An owner that had published one shot counted for the whole share

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner that mirrored one shot handed it in with `share --path`. Removing the first owner then dismissed the only full mirror. `grant` succeeded, and no other shot could be read.

## Cause

The ledger took every publisher to have all of the newest version.

## Fix

`share` says when its library lacks a file of the version. Such a publisher is no reason to dismiss a mirror. With no mirror left, a grant of the whole share is refused. A tester showed that narrower grants still passed, so `grant` also asks that publisher for the files that no mirror is appointed to. When another publishes, it counts for its version only once it has copied the rest.

## Tried and dropped

Not counting that publisher for any grant would refuse one just after each `share --path`, until a mirror had the new files.

Asking the publisher for all of a folder of which a mirror has a part refused a share that they had between them, which a tester found. Passing over such a folder granted what nobody had. The question now names the mirrors' paths as exceptions.

## Cost and limits

A new command in the log, and one more question for each `grant`. A publisher that is not serving is believed, and the library's `grant` does not ask. So is one whose mirrors' paths are together too many for one scope. A version that release 0.4 published counts as whole until the next.

## Test

`the_only_full_mirror_outlasts_its_owner_though_another_has_published_a_part` and `a_grant_needs_what_neither_a_part_publisher_nor_a_part_mirror_has` in `tests/cli/pruning/last_copies.rs`.
