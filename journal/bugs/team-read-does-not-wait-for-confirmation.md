# Team read does not wait for confirmation

Area: access. State: open.

## Found by

An independent tester of the fixes to access. Those fixes brought it.

## How it showed

Before `grant` confirms, a member's `cat` or `get` of the team's id exits 6 at once, and `grant` then exits 0. capabilities.md says that "reads under it wait", as a device's own do. `delegate` is refused in the same way. Every run with the confirmation held back, and 0 of 100 in a plain pipeline on loopback.

## Cause

`draw` in `teams.rs` calls `require_not_provisional`, and the client does not repeat it. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/team-read-does-not-wait-for-confirmation.py` shows it.
