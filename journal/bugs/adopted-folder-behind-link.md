# An adopted folder behind a link was copied into the home

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An adopted folder was moved to a larger disk, and a link left in its place. The mirror copied all of it.

## Cause

Files are recorded by their resolved paths, and were compared with the path as it was adopted. That test is new in this release.

## Fix

Each look in an adopted folder first notes where it now leads. Resolving the paths whenever they are loaded would let one hung disk stop every share.

## Test

`an_adopted_folder_is_served_in_place_through_a_link_to_its_new_disk` in `tests/cli/mirror_upkeep/carrying_on.rs`.
