# A grantor that has yet to replay its log can be elected

Area: grantors. State: fixed.

## Found by

An independent tester of the core. A developer repeated it.

## How it shows

A grantor with an emptied disk had just copied a log of 33 MB when the leader was killed. It was elected in six tries of eight, and the first commit then took 0.8 to 2.1 s. When the other was elected it took under 0.1 s. That was a release build at loads of 50 to 200.

## Cause

A recovering member copies the log, but applies it only once a leader says what is committed. It takes its turn to campaign meanwhile, and as the leader must finish first.

## Fix

Each page of a copied log says how far its sender knows it to be committed. The member stores that, and so applies the log before Raft starts, as any restart does.
The first idea was to have such a member campaign later. That needs a threshold, and would leave devices waiting at a grantor that looks ready.

## Test

`an_emptied_grantor_has_applied_the_log_before_it_can_be_elected` in `crates/grantor/tests/group/comeback.rs`.
