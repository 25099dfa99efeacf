# `prune` deleted a file that a missed, granted version needed

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror held version 1, and was off while version 2 was granted and version 3 overwrote a plate of both. `prune` ran before the mirror had taken up version 2. It exited 0, and the plate was on no disk.

## Cause

The gate spared the bytes of the versions in its library, and the mirror had no record of that one yet.

## Fix

Before it deletes, a mirror reads the manifest of each version that a holder has, that it should copy, and of which it has no record. The gate spares those bytes. If a manifest cannot be had just now, nothing goes, and `prune` exits 6. A missed version looks through the store before it fetches.

A tester of this fix showed the same loss on a mirror that had since published. A publisher fetches nothing, so it deletes nothing while a holder has such a version.

## Tried and dropped

Going by all kept versions left a capability of the mirror's own behind, which then kept the version for ever. Storing the record first was weighed, but a full disk could then not be freed while any job read a version that the mirror had missed.

## Cost and limits

Two more questions for each deletion, and the whole manifest of each such version. While its only source is off, `prune` needs `--last-copy` or the end of the grant.
A version that is over 16 behind [was covered later](prune-takes-version-missed-long-ago.md).

## Test

`a_prune_leaves_the_bytes_of_a_granted_version_that_the_mirror_has_yet_to_take_up`, `it_waits_for_that_versions_manifest_but_not_beyond_its_grant` and `a_mirror_that_has_since_published_keeps_the_files_of_a_missed_version_too` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
