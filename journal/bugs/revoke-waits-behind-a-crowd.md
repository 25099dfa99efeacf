# Most commands that end access waited behind a crowd

Area: grantors. State: fixed.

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

## The second time

The finder's script passed after that fix, and later failed again: `unshare` took 6 to 12 s, or exited 6. Traces of the commands' packets and of the grantors' queues showed three causes.

| Cause | Outcome |
|---|---|
| A follower freed a join's place at the leader when the device hung up, though the leader still had the join. Such joins filled the link's 1,024 requests, and a question's read of the leader's position waited 2 to 6 s behind them | Mended. A place belongs to the link, and is kept until the leader answers or the connection ends |
| A command gave up its dial after 3 s, and so its place in the kernel's backlog of 4,096 | Mended. It keeps that dial for 3 s more, beside a new one. Only keeping it would be worse where a full backlog drops the hello |
| The script pins each grantor to one core after its start, so 32 threads share that core. The one that accepts callers then takes 2 s for the backlog, and no rank can be read before that. A busy machine does the like | Mended later. The next device is greeted only when the backlog is empty |

Seconds, on 32 cores at loads of 75 to 190, one run each:

| Grantors | `revoke ID` | `unshare` |
|---|---|---|
| Before, release build, as the script has them | 2.4; 5.2; exit 6 | 6.5; 11.6; exit 6 |
| The same with one thread, as a machine of one core has | 0.1; 0.08 | 0.7; 0.3 |
| The same with four threads on four cores | 0.2 | 0.4 |
| Before, debug build, as the script has them | 3.7 | 18.9 |
| After, debug build, as the script has them | 2.6 | 4.7 |

That last run still failed the script's limit, by 0.05 s. The crowd's own joining took 9 to over 60 s before and 27 to over 90 s after, with four threads on that busy machine. A build without the first mend took 40 s, so those runs show neither a cost nor that there is none.

Tests: `commands_whose_devices_have_hung_up_keep_no_query_and_no_revocation_from_the_leader` in `crates/grantor/tests/group/busy.rs`, and the one in `crates/wire/src/group/dial.rs`.

With the third mend, a script that fills the backlogs of such grantors had `revoke` take 0.1 s twice. With only that mend turned off it took 0.6 and 0.8 s.
Its test is `a_crowd_in_the_backlog_has_one_turn_before_a_caller_of_higher_rank` in `crates/wire/src/tls/limiter.rs`.

## What failed

- I first blamed the crowd's probes in the queue of queries. A count found about ten.
- Eight steps of handshakes at a time, however many threads there are, brought the commands down to 0.7 to 1.8 s. But in one run the crowd then took 120 s where it had taken 68, and a tenth of it gave up. Not kept.
