# Python's `find(withdirs=True)` did not end among folders that link to each other

Area: python. State: fixed.

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

Seven folders with 42 links gave no answer in 25 s.

## Cause

It [follows links](pyarrow-drops-links.md) along every path that does not lead back, and there are factorially many.

## Fix

A link that lies behind another, and is part of a circle, is followed only to a folder that is not yet listed. So each file is listed at least once, and a link that is not followed shows as a link. With a `maxdepth` all are followed, as before.

Links that multiply without ever leading back are still followed to the end, as by `find -L`.

## Test

`test_find_lists_every_file_of_a_maze_of_links_and_of_many_links_to_one_folder` in `python/tests/test_libraries.py`. It used to demand the error.

## Tried and dropped

The first fix raised `OSError` once 1,000 links had led back. To visit every folder only once would leave out the shots that each link to one library.
