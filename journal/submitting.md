# `submit` sends a copy's changes

## The problem

[`put --replace` of a fetched folder](a-put-sends-only-edits.md) already expects the file that was fetched. But it hashes every file, cannot see a deletion, and sends a renamed file again. What it has sent counts as merely found, so a colleague's next version left `NAME.kept-1` behind.

## Finding the changes

The copy's record has hashes of paths and no times. It can say that a file is as it was fetched, but cannot name one that has gone.

| Option | Verdict |
|---|---|
| List the share, and compare | Costs units and a peer for each `submit`, and still hashes every file |
| Names and times in the record | Its rows have one size, and old releases' records must stay readable |
| A folder in the copy, as `.git` is | A holder's copy has nothing but the share's files |
| **An index beside the record** | Chosen. It is never synced and decides nothing: a lost row costs a hash, or hides a deletion until the next `get` |

A stamp covers the inode, the size and both times. The status time alone, which `get --watch` goes by, would miss two folders of frames that swap names, as one `get` can name both frames in one tick. A file that was written in the last 2 s gets no stamp, which is git's rule for a second write in the same tick. FAT, exFAT and FUSE get no trust at all.

On a busy machine, with a development build, one changed file in a copy of 10,000 took 132 ms, of which comparing took 53. `put --replace` took 272 ms with files of only 16 KiB. A later run beside a whole test suite on the same disk took 451 ms, worst 525, with 66 for comparing, and `put --replace` took 662. Each figure is the median of ten, or of five for comparing.

Three runs of a release build on 32 idle cores gave medians of 135, 188 and 194 ms, and worst cases of 157, 269 and 229. The host held back processor time in the last two. Comparing took 58 to 77 ms, and `put --replace` 293 to 407. So the median is under 200 ms, and the worst case is not. A `put` of one small file takes 109 to 119 ms there, so the rest is the delivery, which was not taken apart.

## A rename

The receiver gives the old file a second name, the staged one. From there it is an ordinary write and an ordinary deletion, so the commit, the renames and the recovery after a kill did not change. The file must have the stated hash, and the writer must be allowed to delete it. So naming a hash fetches nothing, and a wrong guess costs a unit.

A copy would have let one unit fill the disk. A link whose first name stayed would make two files of the share one inode, so a commit is refused unless it deletes each source, once. Such a link has a staged name of its own, or a later plain write would resume from it and pass that check.

The old name stays as a replaced file until a `prune`. The version meanwhile calls the file hard-linked, so the owner's first `share` after that prune makes a version that changes only that mark.

A folder that a rename emptied at first stayed in the share. [That was mended later](folders-in-a-delivery.md).

## Naming the person

| Option | Verdict |
|---|---|
| The receiver's log of who wrote each file | It has no deletions and no owner's changes, and knows a team, not its member |
| The newest delivery whose common folder holds the path | It blames whoever last changed two other files in that folder |
| **The ledger names the suspects, and the receiver compares their versions** | Chosen. It is exact, and costs nothing until a conflict |

Only a writer that may also read the path is told. If the versions are pruned or forgotten, it says "someone else".

## What `get` had to learn

The first update of each run hashed every file, and took an unsent edit for a conflict even if the share had not touched it. An artist could then not catch up without exit 2. Under an edit capability it now passes over each file of which the copy last had the share's bytes.

The record also never forgot a file that both sides had lost. So after "Ben has deleted it", moving one's own away and fetching, a new file at that name was refused for ever. An update now drops those marks.

## 200 artists at once

[A delivery with a message had a version to itself](whole-deliveries.md), and every artist writes one. The group keeps each delivery's common folder, so a message is unambiguous as long as no other delivery of its version lies in or above that folder. That is now the rule.

Before, 200 artists with messages took 19.9 s, against 0.56 s with none. After, they took 1.47 s, against 1.32. Each is one run on a busy machine. On 32 idle cores they now take 0.65 and 0.64 s, against 0.67 and 0.75 with no message. A third run was stopped at its limit of 70 s, set-up included, with no figure. The earlier rule had not finished there within that limit in any of three runs.
