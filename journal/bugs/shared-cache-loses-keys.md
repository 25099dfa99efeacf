# Workers that shared a cache folder found keys missing

Area: python. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

Four threads on one `filecache::` mapping got `None` for about 5% of existing keys. The fix that keeps a failed fetch from reviving an outdated file had brought this.

## Cause

Beginning an entry deleted the cached file, which another worker had just fetched and was about to open.

## Fix

Nothing is deleted. A new copy takes the place of the old by a rename, and is recorded last: see [the design](../python-layers.md).

## Test

`python/tests/test_libraries.py`, `test_a_second_worker_leaves_the_file_that_the_first_has_cached`.

## Tried and dropped

The first fix deleted the file only under `check_files` or past its expiry. Separate processes with `check_files` still met the race.
And an independent tester of the clients showed that it had brought wrong bytes: with `same_names`, or a cache folder that had been copied, a refused read that was repeated gave an older version's file.
The same tester found that `open_local` recorded old bytes under the hash of a version that was published meanwhile. Both scripts pass with the new design.
