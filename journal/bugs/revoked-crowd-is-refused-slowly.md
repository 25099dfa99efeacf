# A paced job's waiting reads learned of its revocation at two a second

Area: reading. State: fixed.

## Found by

The fault check's `calls_end`, in [seed 9111](../faults-among-windows-and-previews.md), on a crowded machine. No release had it.

## How it showed

A busy job was revoked. Most of its reads were refused at once, but those that waited at one peer ended two a second, and the last after 10 s. None was served.

## Cause

A leaf's pace goes by the lag of its last served reply. After a revocation there is none, so the overload's lag stayed for ever.

## Fix

A refusal clears the lag.

## Test

`the_backlog_of_a_revoked_crowd_is_refused_as_fast_as_the_peers_can`, in `crates/scheduler/tests/crowds.rs`. Before, 4,381 reads still waited after 3 s.
