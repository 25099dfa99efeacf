# A refusal needs evidence that is newer than the request

## The problem

Each false reason came from something that had once been true: a verdict from before a top-up, a majority from before an outage, a
time limit that ran out while the process was stopped.

## The rule

| Refusal | What it needs |
|---|---|
| Exhausted, or not appointed | A verdict that was committed with, or after, a batch that left after the read came |
| Units held by peers | Such a commit, none owed for 500 ms, and a wait as long as ten commits, up to 4 s. A second peer must say so too, if one answers |
| Overloaded | A grantor that says it has a majority. An answer to a batch or to a question does not say so, and a commit does. Once the grantor that gets the work denies it, the others must say it again |
| No majority, for a join | Every grantor has refused its dial or hung up, or one says so, or two minutes have passed |
| Too few units to pass on | The peers that hold the rest have reported, or have been silent for 2 s |
| Any that rests on a time limit | The process was running. One that wakes a second late gets its time back |

## Why the first holds

A notice says up to which batch the run is committed. If that batch left after the read came, then the verdict's entry committed after
the read came. A top-up that the verdict did not see lies in that entry or a later one, so it was acknowledged after the read came.
No message had to change. The rule only makes reads wait where they were refused, so it spends no unit that was not spent before.

## The check

The fault audit has a row for each reason, which names what its record must hold (`reason_judge.py`). A reason with no row fails.
For "exhausted" it takes the group's last figures, less what was served later, against the top-ups that were acknowledged before the read.
Grantors that a busy machine starves for a second are a lost majority that the record lacks, so that row can fail with no bug.
