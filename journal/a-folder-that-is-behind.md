# A receiver catches up at a delivery's paths

## The problem

`revert` changes no folder, and another owner's `share` changes only its own. The receiver judged a `put`, and every folder, by its own disk. So a farm's retake [exited with 2](bugs/revert-stops-a-retake.md) after the very revert that had called for it. A reverted file [kept its folder in the share](bugs/reverted-file-keeps-its-folder.md), and a deleted folder [kept its name](bugs/folder-that-is-behind-keeps-a-name.md). [The first cure](folders-in-a-delivery.md#a-folder-that-is-behind) had covered only files whose writer names their exact base.

## The rule

In the folder's turn, the receiver compares the folder's record with the newest version: at the delivery's paths, below them, and on the way to them.

1. What has left the share leaves the folder, if it is as the record has it. It gets a hidden name until a prune, like any replaced file.
2. Where the two still differ, the share says whether the writer may. The folder's file gives way only if it is as the record has it.

A name that seems taken gets the same look before the upload, so a true conflict still costs one unit.

## The choices

Only the last was built.

| Option | Verdict |
|---|---|
| The receiver fetches every version into its folder | A retake that follows at once would race with it. It fetches files only to replace them, and copies a second owner's large share unasked |
| `revert` delivers the old files | It needs a receiver, and does nothing for another owner's `share` |
| The delivery's own steps clear what is in its way | A refused delivery would then change nothing. But each change of kind needs its own case in the plan, the overlay and the settling after a kill |
| **Take away first, and judge afterwards** | Chosen. Only files and absences are left to compare, and a kill leaves a folder that is merely less behind |

So the folder is current only where writers have been since. At other paths `share` still calls it behind.

## What keeps the owner's work

- A file goes only if its bytes and executable bit are the record's, and nobody has it open for writing. Its size and time are checked again after the rename.
- A record that has a file which the share lacks is not enough. The file may have left by an exclude, an `unshare` or a lost version, and this may be its only copy. So the group must also have the trace of a later version that deleted or replaced those very bytes. If it has forgotten that, the delivery is refused as before.
- A folder goes by `rmdir`.
- The record keeps the number at which it last saw the file. Otherwise a job that is merely repeated would undo the revert in silence. It is asked for `--allow-revert`.

## What it costs

One more question to the grantors in each turn, beside one that was there. A folder that is in step needs nothing else. One that is not reads its record and the manifest at those paths, and hashes a file only if that is behind.

## Found on the way

- A trim tells a writer of only one frame that it may not delete, which used to be enough to refuse it. If that frame had left the share, the trim would now have passed and left the others. It names a shared frame first.
- The note about leftover frames named those that a revert had deleted.
- `share` told a folder that is behind to run `get --delete`. That exits with 2 if the folder's files there are originals, which `get` never replaces. The advice now begins with moving them away, and a test follows it.
