# Python's `find(withdirs=True)` did not end among folders that link to each other

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

Seven folders with 42 links gave no answer in 25 s.

## Cause

It [follows links](pyarrow-drops-links.md) along every path that does not lead back, and there are factorially many.

## Fix

It raises `OSError` once 1,000 links have led back after three or more others. To limit all links would refuse a show whose shots each link to one library, and to visit each folder once would silently leave out paths.

Links that multiply without ever leading back are still followed to the end, as by `find -L`.

## Test

`test_find_refuses_a_maze_of_links_and_not_many_links_to_one_folder` in `python/tests/test_libraries.py`.
