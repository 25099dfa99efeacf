# Most commands that end access waited behind a crowd

## Found by

An independent tester of storms, crowds and recovery.

## How it showed

While 30,000 devices joined, `revoke PREFIX`, `revoke --share --path`, `mirror remove` and `unshare` took 2.9 to 4.7 s. `revoke ID` took about 0.8 s.

## Cause

Each asks a question first. A link dials with the rank of its open calls, and a question has the crowd's.

## Fix

The rank belongs to the user's command. `revoke`, `remove`, `unshare`, `owners`, `mirror remove` and `mirror deny` tell their link so before its first call.
A program that asks before it revokes can do the same with `Group::set_ends_access`.

## Test

`a_question_that_leads_to_a_revocation_dials_ahead_of_a_crowd` in `crates/link/tests/stories.rs`. It covers the link, and not the list of commands.
