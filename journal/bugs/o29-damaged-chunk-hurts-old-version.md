# One flipped bit in the library ended an older version's folder for good

Area: publishing. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

A bit flipped in the record of a folder that two versions shared. `share` mended the newest, and the older one still exited 7 for files that had never changed.

## Cause

The folder was stored anew in another place, and the older version still named the damaged one.

## Fix

A run that stores an unchanged folder anew, and cannot read the old one, leaves a small file under `mended/` that leads from the old head to the new. Every version that has that head follows it.

## Test

`sharing_again_mends_a_damaged_folder_for_the_earlier_versions_too` in `tests/cli/mirror_upkeep/own_stores.rs`.

## Tried and dropped

Writing the chunk back in place cannot work: it holds the places of its files' hash trees, which are new after hashing again, so its checksum differs.

## Cost

A folder that only older versions have cannot be mended at a publisher, which keeps no old bytes either. A mirror fetches it again.
