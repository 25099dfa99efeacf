# One member's flood of revocations stopped all commands, and its own removal

Area: grantors. State: fixed.

## Found by

A developer, by playing a flood against three real grantors. The journal had argued from reading that a flooder can be removed.

## How it showed

A plain member published 10,000 shares, and sent `revoke --holder` of itself over 32 connections, 500 calls on each. The administrator's `grant`, `revoke` and `remove` each exited 6 after 6 s. A first read took 1.3 s.

## Cause

Commands that end access skipped every limit, so that no flood could hold them up. But any member may send them. They stood in one queue, filled a follower's link to the leader, and used up the time that other commands waited for.
Other commands took turns by connection, and a member can open thousands.

## Fix

Devices take turns, at the grantor that is asked and at the leader, for each kind of command. A grantor has at most 256 of each kind with the leader. For commands that end access each device has a commit's worth of the leader's time to itself, which counts against nobody else.
The leader declines a device's commands beyond 256 waiting, as a follower cannot withdraw those that it gave up. The follower asks again.

No rate is limited: a flood may use what others leave.

| Flood, debug builds at a load of 100 on 32 cores | A first read | `grant` | `revoke` | `remove` |
|---|---|---|---|---|
| As above, before | 1.3 s | Exit 6 | Exit 6 | Exit 6 |
| As above | 59 ms | 158 ms | 84 ms | 1.2 s |
| `mirror deny --everyone` | 85 ms | 126 ms | 140 ms | 1.0 s |
| Publications | 99 ms | 80 ms | 132 ms | 1.2 s |
| Pages of the audit trail | 62 ms | 51 ms | 41 ms | 1.2 s |
| Revocations from 17,500 clients, with 1,000 shares | 233 ms | 122 ms | 202 ms | 0.6 s |

Each row is one run. The removal also passes on the flooder's shares.

## Test

`another_device_passes_one_that_floods_a_follower_over_many_connections` in `crates/grantor/tests/group/busy.rs`, and the tests in `lanes.rs` and `office/turns.rs`, which replace one of the old rule.
`cargo test --test cli floods -- --ignored` plays the flood on the real programs, as a step of its own in `.ci/run`.

## Cost

A device's revocations wait for its own earlier ones. Each flooding device can delay others by one command's work for each commit.

## Large commands

An independent tester of the core found the same bug with 600 connections, and also with commands of 1 MB that end no access. Those stood ahead of the removal on a follower's link, and took up to 2.5 GiB at a grantor.
A command now counts against the 256 by its size, so at most 4 MiB of each kind is on the link. A device's unanswered requests take at most 64 MiB at a grantor, over all its connections: `allowances.rs`. The tester's floods then delayed a removal by at most 0.5 s.

Answers that a device does not read have [a bound of their own](unread-answers-stop-commands.md).
