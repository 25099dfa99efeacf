# Renewing an allowance through the log

## The problem

A check needs one grantor that itself reaches a majority. A refill needs only a way to a leader that does. So there are cuts in which refills pass and checks fail, and a line with a reserve [then starved](bugs/declined-checks-starve-a-reader.md).

## Options

Only the last was built.

| Option | Against it |
|---|---|
| A follower passes a check that it cannot answer to the leader | It mends this cut, and no other reason for which checks fail |
| The line gives its reserve back, and refills as in 0.5 | With no reserve it sends no check, so it never learns that checks work again. It would need a timer, and would stall at each try |
| The leader answers every report of a line with a reserve by an update | The report that uses the reserve up gets the last one. If that is lost, the line is stuck again |
| **The run says that its checks fail, and its reports stand in for them** | One more flag in a batch |

## The rule

Checks *fail* from when they have gone unanswered for 75 ms, or longer on a slow path, until a majority answers one. Meanwhile a line reports whenever it would check, and its batch says `renews`. After the commit, the leader sends each such line an update. Checks go on, so the first good answer ends this.

The promises rest on nothing new. An update's booked total has always renewed the allowance, and is 0 for a stopped line. The model of reserves already sends an update after every report, and `UpdateRenewsStopped` is among its planted bugs.

## What went wrong

The first version noticed the failure when it sent a check, after batches had been polled. The random histories failed with "a peer would spin". It is now noticed with the other timers.

## What it costs

While checks fail, a sole home makes a logged report for every 16 reads, about as in 0.5. Its reads then wait for slow disks too. Nothing changes while checks are answered.
