# Team read does not wait for confirmation

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access. Those fixes brought it.

## How it showed

Before `grant` confirms, a member's `cat` or `get` of the team's id exits 6 at once, and `grant` then exits 0. capabilities.md says that "reads under it wait", as a device's own do. `delegate` is refused in the same way. Every run with the confirmation held back, and 0 of 100 in a plain pipeline on loopback.

## Cause

`draw` in `teams.rs` calls `require_not_provisional`, and the client does not repeat it.

## Fix

`with_leaf`, through which every first use and every delegation passes, repeats a call that is refused as unconfirmed. It gives up after 1.5 s, as a peer does.

## Test

`a_members_first_use_of_its_teams_grant_waits_for_the_confirmation`, in `tests/cli/receipts/requests.rs`.
