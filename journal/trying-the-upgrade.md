# Trying the upgrade from 0.5, moves and restores

Somebody who wrote none of these rules tried them on real processes: debug builds on loopback, on a machine whose load was 200 to 570.
Another machine, or a reboot, was played by another runtime folder. No real reboot, container or systemd unit was tried.

## A lived-in cluster

Release 0.5 made it: three grantors, nine peers and six shares; sole and several owners; jobs; a watch with excludes and a link; full, partial, adopted and on-demand mirrors, one of them 22 versions behind;
pinned, following, pooled, renewed and topped-up grants; chains of roles; copies by `get`; and a backup. It was upgraded six times: two after a clean stop, three after SIGKILL, and one after SIGKILL with the runtime folder deleted.

| Checked | Result |
|---|---|
| 13 listings of the ledger, before and after | Equal, but for the addresses and units that stopped peers gave back |
| Five pinned grants, with an empty cache: after the upgrade, and after `prune` | Every byte. Those of its share also read with the publisher and the other full copies killed, so from the mirror that had been behind |
| Edits and deletions in main, renamed and job folders, and in the watch | Each published just its own change, with no option |
| An edit in an owner's copy that 0.5 had fetched and never shared | Refused, as in 0.5. After another `get` it works |
| `remove` of an administrator and of an owner | Ended the chains that 0.5 had made, also after a restore of its backup |
| Going back to 0.5 | Its grantors answer nothing, and blame their disks. The new release then works again, with the revocation intact |
| A grantor left on 0.5 | `status` said `NoApplicationProtocol`. It now says that it runs another release |

A pooled holder's `get` failed in the first five runs, because my script had deleted its record with its cache.
A file of the user's that is named `.countdown` still reads under its old grant, and leaves the next version with no note.

No test had restored a backup file of any release. I built 0.3 and 0.4, and had them and 0.5 each back up their stored group. Those three files and all 21 stored grantor folders now restore, compared row by row.
That replaces `an_old_backup_is_restored_as_a_new_group`, which counted the rows of one folder.

## Changes that were taken back

I expected the risk to lie in what the migration misreads. It lay in [what 0.5 never wrote down](bugs/upgrade-publishes-withdrawn-file.md). Of 18 cases, four were refused by 0.5 and published after the upgrade.

| Option | Verdict |
|---|---|
| Refuse a folder's first `share` if others have published twice since its last | That is nearly every folder of a busy show, and each user would add `--allow-revert` |
| Give the group the traces of old versions | Some device must compute and send them before any folder is shared, and none is sure to run |
| Read `get`'s record in the home | It misses copies made with `rsync` from a mirror's tree |
| List old versions from peers, as 0.5 did | Grants and audit rows for each job's fresh folder, and the deleted search comes back |
| Compare with the later versions in the home, once | Chosen, and the only one built: about 50 lines, no refusal, and one more query while a home keeps bases of 0.5. It mends three of the four |

## Moves

Thirteen histories: plain, prepared, repeated, abandoned and reversed moves, a nightly copy left behind, and moves and upgrades with a member down. Every unprepared `--vouch` elsewhere was refused, and every recovery that
the manual describes worked. Four times the old machine then returned with the absent member, and undid nothing.

One history undid a revocation. Two of three grantors moved, neither old home was deleted, and both returned beside the absent member. That is two old disks, which is [past the stated limit](../docs/grantors.md#how-many-old-disks),
and the manual and `prepare-move` both say to delete the old home. Nothing in a folder can tell it from its copy.

## A start told too soon

A starved run of `the_old_machine_cannot_undo_a_revocation_after_a_vouched_move` hit the [known side effect](vouching.md#the-rule), although it had waited for the leader to miss its majority.
The refused copy had told the leader a new start, so the prepared copy was refused as old. An operator who follows `status` can meet that too: a leader whose last follower has a stuck disk still seems to lead for 5 s.

A recovering grantor now has the leader commit an empty entry before it makes up a start. That costs one commit, and only delays a step that the model may already take at any time. Two tests lost their wait.
The new test fails without it. With it, 4 of 16 runs still failed at first, because a simulated crash finishes the stuck write, and the leader then rightly commits. With the kills in the other order, 48 of 48 passed.
A majority that is lost between that entry and the next still costs a second `--vouch`.

## Marks without end

A replica gave up on a mark after 1 s, and asked again. But the mark still committed. With writes of 1.2 s on a paused clock, the leader placed 62 marks in 3 minutes where one was due, and every replica hashed each.
Where a hash takes longer than that gap, replicas skip different marks and may never compare. A mark is now awaited until the leader changes, which deletes that use of the timer.

That does not make [the starved test of sweeps](two-starved-tests.md) pass. With 12 copies on one core, each beside a second test, all 12 failed after about 205 s: 11 commands were refused as overloaded, and one for no majority.
None waited in vain for a comparison, but I did not check how many got that far. The test needs real processor time within a call's 6 s, and is unchanged.

## The changed tests, read again

| Test | As strict as before? |
|---|---|
| `moved_grantors`, for two scripts | Yes. It asserts the refusal of their set-up, and then plays their ending |
| `a_grantor_that_rebooted_while_another_is_down...` | Yes for the waiting. Plain `--vouch` after a reboot is now tested only on simulated drives |
| `a_folder_of_release_0_4...`, `the_work_of_an_owner_that_the_backup_lacks...` | Yes |
| `serve_confirms_no_later_version_that_it_mirrored` | Yes. It keeps the case that used to confirm, and expects a refusal |
| Four that no longer expect `serve` to confirm | Yes. What they dropped is the deleted feature |
| Four whose set-ups gained options | Yes: their assertions are unchanged. `an_older_ignore_file...` also gained a running `serve` |
