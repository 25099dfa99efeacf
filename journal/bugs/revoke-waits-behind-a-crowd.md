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

## Open again

The finder's script passed after the fix, and later failed again. On idle cores, with its wait for the crowd's end cut off, `revoke ID` took 2.3 to 3.0 s each time.
`unshare` took 11.4 s at 0ad7ce47. At 5620284a it took 6.1 s, and once exited 6 after 12.2 s, as "overloaded", when it had begun to free the mirrors' copies. The other commands took 2.6 to 4.4 s.
Beside the simulation, which used every core, all four were refused as overloaded after 9.6 s.

The cause is not traced, for lack of time. There is no expected failure yet: the script needs a program that joins 30,000 devices, which is not in this repository.
