# A test needs `share` to end within 2 s

Area: testing. State: fixed.

## Found by

A run of the command's tests, 48 at a time.

## How it showed

`a_following_capability_that_reads_between_an_overwrite_and_its_version_gets_that_version` got exit 7.

## Cause

The manual says that such a read waits up to 2 s. The test began `share` only after the refusal, and took it for granted that it would end in that time. That this is what happened is inferred, as the run kept no times.

## Fix

The test now measures that. If `share` ended over 1.5 s after the read began, and the read exited 7 after 2 s or more, the case was not staged, and is staged anew. Any other failure counts, and one of ten stagings must get the new bytes.

Stopping the reader until the version is out would be simpler. But a reader that never waits could then pass.

## Test

That test. `a_follower_leaves_an_overwritten_file_for_the_next_version_unless_it_is_fixed` checks the same wait on a simulated clock.
