# A watch that waits forgets what a link had led to

Area: watching. State: fixed.

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A watch waited because a pattern led through one link to published files. Another pattern led through a second link to a private file. That link moved on during the wait, and the file was published.

## Cause

`hides_all_behind_links` adds excludes only if every path that it found may have one, and they are stored only with a publication.

## Fix

A watch no longer waits for a link. It [withholds what is new behind one](../withheld-paths.md), and notes each sighting in its home even when it cannot publish.

## Test

`excludes::what_is_written_through_an_excluded_link_stays_out_and_what_was_published_stays_as_it_was`, `a_watch_that_cannot_publish_remembers_where_a_link_led_even_if_it_is_killed` and `a_file_that_is_unfinished_when_its_link_moves_on_stays_out` in `tests/cli`.
