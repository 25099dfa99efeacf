# A restored group takes up the owners' later versions

## The problem

A restored group is behind its devices. Until release 0.7 the first `share` decided alone what that meant, from its folder's record and from whichever peers happened to serve. The operator had to find "the owner with the latest files". Bug after bug added a condition, and [one remained](bugs/path-passes-over-unmirrored-work.md) that no condition could end: a device sees the same whether or not an absent one has later work. A job's own [later frame](bugs/later-frame-is-refused.md) was refused, too.

## The rule

Each home notes the last version that it published, with its number, its excludes and the groups before it. The first `share` asks every serving device. It exits with 6 unless every owner and full mirror answers or is named with `--without`. Each owner with a later version then sends `TakeUp` itself, oldest first. The ledger is left as if the backup had been made just after the last of them.

## What the plan had wrong

| The plan | What happened |
|---|---|
| Take up the latest version | With jobs, its files lie with several owners. Only a past publisher stays a mirror, so every owner hands in its own last version, in order |
| The sharing owner tells the group | It could then make another owner a mirror without consent. Each device speaks for itself |
| Taking up confirms the share | A folder can be later than every home, if its home was lost. So the share stays unconfirmed, and a `share` that fails can be repeated |
| The folder's record is no longer needed, and 619 lines go | Homes of 0.7 have no note, and lost homes have none either. `proposal/restored.rs`, `since_backup.rs` and `late_excludes.rs` all stay, for versions that nobody can hand in. Only the guesses about who may have later work went, about 70 lines for about 550 |
| An owner that answers has told all | The manual advises keeping a copy of a home, and such a copy would answer "nothing later". The note holds its own inode and time of birth, and a copy leaves its owner's excludes in doubt, as before. A snapshot of the whole disk passed, until [a witness in memory](bugs/snapshot-answers-for-a-later-exclude.md) was added |
| Only owners need be heard | A later version can have a name that a dropped owner excluded later still. Release 0.7 asked about that name, and after a take-up nothing would. So a take-up waits for former owners too |

## Options that were not built

| Option | Why not |
|---|---|
| Take up a mirror's version, on the owner's word | A mirror knows no excludes, and the ledger would have a version that no owner published. `mirror export` and a `share` do the same with the usual checks |
| Mirrors note version numbers, to tell "behind" from "later" | Stores of 0.7 have none. A home keeps the first 8 bytes of its last 1,024 roots instead. A mirror that is further behind raises a needless question |
| Ask the owners whether their libraries have the mirror's root | An offer puts a later version there too |
| Sync the note | Two more syncs for each publication. A lost note only raises a question, as the library still has a version that nothing explains |
| Note a version before it is announced | A refused version would be taken up, which was [once a bug](bugs/restore-publishes-refused-version.md). A kill between the commit and the note raises the same question |

## What the tests said

Of 85 tests of restores, 26 failed on the first build. Eleven had an owner or mirror that was off, and now got exit 6. Fourteen got a take-up, a folder that is only behind, or the question about a version that no owner could hand in, where they expected an older refusal or a silent pass. Most keep their story by `--without`, which still reaches the old rules.

One was a true fault. A rehearsal now takes up the real group's version, so the record that it left in a real folder seemed to be built on the next backup, and `--path` failed for want of the rehearsal's version. A third group's record now counts only if the home has its version.

A folder's rows used to be unsure after any restore. A row whose number the restored history includes now stays sure, so a folder that is only behind is told so, and not refused.

The two random tests of owners lost their ladder of options: after a restore, a plain `share` must pass, and nothing that was confirmed may be missing.

Of 16 older scripts about restores, twelve pass and three stop at the new questions. The last runs release 0.5 in a home of this release, which the changelog does not allow, and it gives no verdict. It found one more fault all the same. The note's first name, `published-SHARE.json`, was that of a file of release 0.5, which then failed in a home that had gone back.

## What it costs

- After a restore every owner must serve once, also an administrator that only inherited the share.
- Each publication reads and writes one file of up to 27 kB, with no sync.
- The first `share` took 0.06 s of processor time with 10 files and 0.26 s with 10,000, in a debug build. An ordinary one took 0.08 and 0.24 s there. Release 0.7's optimised build took 0.05 and 0.21 s for the first, and 0.05 and 0.17 s for an ordinary one. These are single runs on a busy machine.
- A take-up cannot be undone, except by restoring again. To go back on purpose, use `--allow-revert --delete-unseen`.
- The versions between two that were handed in have no numbers in the new group. Mirrors set their files aside.
- A share that was made after the backup has [no owners to hear](bugs/absent-owner-loses-its-say.md).
