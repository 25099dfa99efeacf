# A grantor that has yet to replay its log can be elected

## Found by

An independent tester of the core. A developer repeated it.

## How it shows

A grantor with an emptied disk had just copied a log of 33 MB when the leader was killed. It was elected in six tries of eight, and the first commit then took 0.8 to 2.1 s. When the other was elected it took under 0.1 s. That was a release build at loads of 50 to 200.

## Cause

A recovering member copies the log, but applies it only once a leader says what is committed. It takes its turn to campaign meanwhile, and as the leader must finish first.

## Why it is open

No time. A member with many entries to apply should wait longer before it campaigns.

## Test

`scripts/known-bugs/core/emptied-grantor-leads-and-stalls.py`, an expected failure.
