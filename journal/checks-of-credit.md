# Making the checks of credit strict again

[Credit at birth](credit-at-birth.md) needed wider checkers, and [a second reading](second-reading-of-starts-and-load.md) found them wider than it needed.

| Check | Excused | Excuses now |
|---|---|---|
| The lab's `not_stranded` | 48 units of any leaf, in any run with a crash and a change of leader | A serving peer that crashed from 2 s before a leader's fall until it could hear the next. A leaf that was issued or read in the 10 s before. Half of the count, for a whole pool too |
| The simulation's `losses` | 48 units of any leaf born after some epoch had lost a witness | Only epochs between the request and its answer. No pooled or bulk leaf. Half of the count |
| The budget's histories | Credit until 24 s | Until 11 s |
| The budget's stories | Credit for ever, unless the story asked | Each passing of time checks that a leaf which has not been read for 10.3 s has none |

The lab's excuse has tests on both sides of each bound. One more family of histories runs without `Allocator::eager()`. The ledger's stories, the fuzzer and the state search still use it.

## What they found

Credit really did stay out. Any report renewed its leaf's credit. A line gives its spare units back after 10 s, and credit could last until 10.25 s. So that return could renew it until 19 s. Now only a report that wants units renews credit. A return still tops it up.

The second reading asked for 9 s. A reader that pauses is reported 1.25 s later, still wanting its stock, and credit then lasts 8 to 9 s. So the lab and the manual say 10.

Counting credit as outstanding in `World::units` was tried first. Several stories then failed on credit that was rightly there, and would each have had to subtract it. One check in `World::pass` covers all stories.
