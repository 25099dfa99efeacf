# What a restored backup must not give away

`serve` no longer confirms a share: see [confirming a restored share](confirming-a-restore.md).

`grantor restore` had two documented warts: it handed out share numbers again, and it revived devices that were
removed after the backup. We asked whether either gives a wrong answer or wrong access.

| Wart | Wrong bytes? | Wrong access? |
|---|---|---|
| A number is used again | No. Bytes are verified against the root, and listings are cached by capability | **Yes.** A peer serves what is bound to a number and a root. A member who had seen a lost share's root could publish it, get the number, appoint the old peer and grant itself everything |
| A name is used again | No | **Yes**, by the code: a mirror files its copy and its adopted folder under the name |
| A member is revived | No | Only to the shares that it owns. No capability survives |
| An administrator or a mirror is revived | No | **Yes.** One can invite and remove; the other can grant itself the newest version |

The first row is a test in `tests/cli/restore.rs`. With the fix switched off, its `cat` returns the other owner's file.

## Numbers and names

| Option | Verdict |
|---|---|
| Skip numbers in a restored group | Not built. Shares are a dense table in the stored format, nobody knows how far to skip, and it leaves the names |
| Drop every binding when a home's group changes | Not built. Every owner would have to share again, and the manual says that shares are kept |
| Tell peers how many shares the backup had | Not built. It goes wrong for a peer that sleeps through two restores |
| **Record each share's owner at the peer** | Kept. When the group changes, a share that it does not know under the same number and owner is unbound. A copy is set aside when its name gets another owner |

The first guess was that fresh numbers would do. Reading the mirror's code for a test showed that names are keys too.

The record starts with this release, so what 0.1.0 stored is covered only once it is shared or mirrored again.

## Devices

Admitting nobody would be safest, but a removal is for good, so one forgotten name would cost a device its key. Refusing
to run without a list would break the documented command. So members stay and are listed, and the two roles that give
access unasked stay only for those named in `--trust`. An administrator who was not named cannot be promoted again, and
must be invited afresh. Ownership [now has the same rule](bugs/restore-trusts-removed-publisher.md).

## A version that was replaced

A backup names each share's newest version as it was then. After a restore, a fresh grant gave that version although the owner had
replaced it, and a mirror that still held it served it without a word.

| Option | Verdict |
|---|---|
| Tell the operator to share everything again | A forgotten share still gives a wrong answer |
| Refuse grants until an owner shares again | Safe, but it publishes a folder as it is now, perhaps half written, and the documented steps stop working |
| Let any publisher's `serve` confirm what it last published | Wrong if another owner published after the backup |
| **Refuse grants until the share is published again, which a sole owner's `serve` does from its library** | Kept. With several owners, a person has to say who has the latest files |

## A backup that is cut short

A grantor takes an incomplete last write for a power cut and drops it. `restore` opened a folder the same way, so an interrupted copy
was simply an older backup, in which a removed device was a member. `grantor backup` now writes one file under one hash. Folders must
still be read, since they are the only backups that exist. Their newest segment is filled with zeros ahead of use, so a short one is
whole only if zeros follow its last frame. A folder that lacks its newest segment altogether is caught only if that segment began at a restart.
