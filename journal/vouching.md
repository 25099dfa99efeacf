# Vouching needs proof that the last witness is gone

## The problem

A [start](starts.md) is safe because the others store it before the grantor votes. `--vouch` skips that, so a member that is down still accepts the earlier start.
If the home was moved, the old machine has a folder and a witness for that earlier start, and the two [undo a revocation](bugs/vouched-move-undoes-revocation.md).
The operator's word about the folder was true all along. Two scripts showed it on real processes, and the model now finds it in 5 steps.

No rule among the members can help, since the old machine and the absent member never hear of the move. Something on the old machine must change.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Ask for a stronger word, as 0.5 did | Nothing checks it, and the advice in `status` led straight into the trap |
| Give the moved grantor a new key | A script showed the same loss: neither of the two hears of the new key |
| Erase the witness at every clean stop | Every restart would then need all members, and a killed grantor still leaves one |
| Carry the witness to the new machine, so that no word is needed | An archive can be unpacked twice, which gives two proven homes |
| Take the same data directory, by inode, as proof that nothing moved | It would spare containers an option. But a clone of a disk keeps its inodes, and a copy can be put back beside the old runtime folder |
| A command that erases the witness, disables the old home and packs it | Only the erasing matters. A home with no witness is an ordinary old disk, which the model lets return and recover. Disabling would not stop a second unpacking, and packing needs an archive format |
| Record where the witness is, and vouch only once it is gone | Chosen |

## The rule

Before it writes a witness, a grantor logs its machine, its boot and its runtime folder's device and inode. The last witness is gone if:

- the witness here proves the folder, or this is the same runtime folder in the same boot, whose witness every start replaces;
- the machine is the same and the boot is another, by the ids that peers use;
- `grantor prepare-move` had one of those proofs, erased the witness, and logged that;
- or the operator adds `--witness-gone`.

The record is the last witness's place, not the last start's. Otherwise a refused start on the new machine, and then a reboot of it, would pass for proof.
It lies in the log and not in a file beside it, so that a partial copy cannot pair a new log with an old record. It took over a register that 0.5 wrote empty at the same
moment, so there is no new format and no further write.

A refused `--vouch` does not end the process. The grantor recovers as if it had not been given, which succeeds if the missing member returns.

That has one side effect, which a test on a busy machine showed. A copy that starts while the leader has yet to miss its majority tells it a new start. A second copy, made after `prepare-move`,
then loses to that start and must be vouched for twice. No member can tell a start that was only proposed from one that voted, so I left it, and had the tests wait until the leader knew.
One still failed on a starved machine. A recovering grantor now [has the leader commit an entry first](trying-the-upgrade.md#a-start-told-too-soon).

## What it costs

Nothing while every member is there: a power cut, an upgrade and a container's restart need no option, as before. With a member gone for good, a container or
a virtual machine without a firmware id needs the second option. `status` names the right one at once.

## Evidence

The model's operator vouches at any time for any folder that is as the grantor left it.

| Search | States |
|---|---|
| Three members, a move, a return, an election, answers one by one | 106,792 |
| The same with a removal | 147,609 |
| With a reboot, and only the last election | 187,074 |
| With two moves, and only the last election | 439,331 |
| Around the upgrade from 0.4 (a long search, 87 s) | 4,607,548 |
| Five members, only the last election | 228,253 |

A folder that keeps saying "erased" after it has a new witness loses an entry in 9 steps. My first bounds were too wide: four searches together, one of them five members with two
moves and two vouches, ran out of 16 GB, and five members with a vouched move and an old disk had not ended after 100 s. Neither was searched to its end.

I added the rule for a stranger's start only to complete the model, and expected it to hold. With two founders its planted bug was not found, because both must acknowledge a newcomer. A member is
ignorant enough only after a whole replacement, so that search begins with eight fixed steps. It then found [a loss under the real rule](bugs/recovering-member-forgets-newcomers-start.md).

## Limits

`--vouch` and `--witness-gone` are still words. A home that was moved and vouched for under 0.5 may have left a witness, which is believed until that machine reboots.
Distrusting every witness of 0.5 would close that, but would make each upgrade wait for every member. That was [done later](distrusting-old-witnesses.md).
