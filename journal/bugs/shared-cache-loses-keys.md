# Workers that shared a cache folder found keys missing

## Found by

An independent tester of the fixes to reading.

## How it showed

Four threads on one `filecache::` mapping got `None` for about 5% of existing keys. The fix that keeps a failed fetch from reviving an outdated file had brought this.

## Cause

Beginning an entry deleted the cached file, which another worker had just fetched and was about to open.

## Fix

The file is deleted only if it can be outdated, under `check_files` or past its expiry, and its entry is not current. By reading, separate processes with `check_files` can still meet the race.

## Test

`python/tests/test_libraries.py`, `test_a_second_worker_leaves_the_file_that_the_first_has_cached`.
