# A `mirror add` that was refused for a typo still appointed the peer

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

The publisher was off, and a dismissed mirror had the last copy. A mistyped `--path` was refused, but emptied the mirror's `newest` tree. The right command then exited 6.

## Cause

[Paths that nobody can list](partial-mirror-cannot-be-added-again.md) were appointed first and checked afterwards. A failed check left the appointment.

## Fix

A failed check dismisses the peers again. Paths are taken as typed only by a command that waits, and so can check them. The tree is still empty between the typo and the right command, but the stored files stay.

## Test

`a_mirror_of_one_folder_that_has_the_last_copy_can_be_added_again` in `tests/cli/mirror_upkeep/lost_sources.rs`.
