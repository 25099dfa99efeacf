# An owner that had published one shot counted for the whole share

## Found by

An independent tester of the operator's tools.

## How it showed

An owner that mirrored one shot handed it in with `share --path`. Removing the first owner then dismissed the only full mirror. `grant` succeeded, and no other shot could be read.

## Cause

The ledger took every publisher to have all of the newest version.

## Fix

`share` says when its library lacks a file of the version. Such a publisher is no reason to dismiss a mirror. With no mirror left, a grant of the whole share is refused. A tester showed that narrower grants still passed, so `grant` also asks that publisher for the paths that no mirror is appointed to. When another publishes, it counts for its version only once it has copied the rest.

## Tried and dropped

Not counting that publisher for any grant would refuse one just after each `share --path`, until a mirror had the new files.

## Cost and limits

A new command in the log, and one more question for each `grant`. A publisher that is not serving is believed, and the library's `grant` does not ask. So is a folder of which some mirror has a part, and that is still open: `scripts/known-bugs/sharing/part-publisher-beside-part-mirror.py`. Asking the publisher for all of such a folder refused a share that they had between them, which a tester found. It should be asked for just the rest. There was no time for that. A version that release 0.4 published counts as whole until the next.

## Test

`the_only_full_mirror_outlasts_its_owner_though_another_has_published_a_part` in `tests/cli/pruning/last_copies.rs`.
