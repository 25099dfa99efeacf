# A miss that is given up is paid for later

Replaced by [unpaid pieces](unpaid-pieces.md).

## The problem

A capability may cause 16 fetches that it has not paid for. A job that is killed leaves 16 such behind. The mirror must then refuse the next miss, exceed the bound, or be paid.

## The rule

The mirror knows each miss until both its fetch and its read have ended. When a leaf has none left, whatever it still owes was given up. Eight of those stay free. Each further one is due.

A later miss that finds all 16 places taken spends its unit on one that is due, which frees a place. It then waits and takes a unit like any miss. Hits pay debts off as they always did, so a leaf with hits is seldom charged.

A leaf is thus never charged for more than the fetches that it caused. A read that is only slow to be sent is not given up, and costs no other read a unit.

## The cost

At first, a read that left a slow fetch for a full copy could pay at both. [Such a miss is no longer due](bugs/moved-reads-pay-twice.md) while the reader [reaches a full mirror](bugs/sent-away-misses-shut-a-job-out.md). Nor is [one that the mirror refused](bugs/refused-misses-are-charged.md).
The charge [breaks a promise](bugs/abandoned-miss-costs-a-unit.md), and the bound [can be evaded](bugs/new-leaves-flush-a-cache.md).

## Not chosen

| Way | Why not |
|---|---|
| Forgive with time | It breaks the bound |
| Forgive when the leaf pays elsewhere | A reader that reaches only this mirror never does |
| Call a miss given up after a second without a fetch | A reader on a thin link would be charged for replies that are still on their way |
| Let a miss keep its unit while it fetches | A revocation would no longer stop it, and the window would fill with slow fetches |
| Charge only once all 16 are given up | A leaf that owes 15 would fetch one piece at a time |
