# Every submitted change names its exact base

## The problem

A trial of [`submit`](submitting.md) found ten ways to undo a colleague's work with exit 0. Four were patched one by one, and each patch left a gap. In all ten, something took a missing fact for a harmless one:

| What was not known | What was assumed | Bug |
|---|---|---|
| The executable bit that the copy had | It is the writer's | [chmod](bugs/submit-undoes-a-chmod.md) |
| Who deleted a file that is gone | This is a repeat | [rename](bugs/rename-undoes-a-deletion.md) |
| Whether a killed commit was published | It was not | [repeat](bugs/repeated-submit-undoes-a-deletion.md) |
| Which files a cut-off `get` had placed | None | [cut-off get](bugs/cut-off-get-hides-a-deletion.md) |
| What a duplicate of a copy had | Its leftovers are new | No script |
| Where changed bytes came from | An edit | A backup copied over a copy, and [a plain copy](bugs/plain-copy-replaces-all.md) |

## The rule

A change names what the copy last had at its path, and the receiver checks it. If the copy does not know, it finds out or asks. `client/src/put/comparing.rs` is the only place that makes a change of a difference, and `Fetched::expected_at` gives `None` for a base that is not known.

A path that is already as the change leaves it still passes, since two artists may make one fix. The exception is a deletion in a delivery that also writes. A rename with an edit cannot be told from a deletion and a new file, so the check is on the delivery, and not on detected renames. It is made on the version that is about to be published, so an owner's `share` counts as a colleague's work too.

A changed bit could have been merged, as git does. It is a conflict, because the manual promises one for any change of a path. A receiver's disk that keeps no modes would then refuse every second edit, so at a mismatch the receiver tries whether its disk keeps them.

## Was it published?

None of these was timed. They differ in what they can answer.

| Option | Verdict |
|---|---|
| Compare the share with what was sent | A share that has the base again may never have had the change, or may have had it undone. Asking then would refuse the commonest repeat |
| The receiver's log | It is lost with a change of receiver, and a `get` would need a receiver |
| The ledger's memory of requests | It is the receiver's request, and a busy receiver pushes it out |
| A counter for each copy | A home that is put back from a backup would be refused for ever |
| **A random name, kept by the ledger for the writer's device** | Chosen |

A delivery goes on after its writer has died. So the question is a command: a "no" also bars the name. The ledger keeps 64 names for each device. A name that 64 submissions from the device's other copies have pushed out counts as unpublished. The bases, and the question below, still stand in its way.

The same name covers a retry inside one process, which had the same bug. The note is synced before the commit, in place of the record's earlier sync, and its lock makes two submissions from one copy take turns.

## A cut-off `get`

A download that fails now syncs the folders that it has written to, and settles those files. A kill cannot, and an unsynced "this is in place" could outlive the rename in a power cut, which would make an old file's edit pass for an edit of the new one. So the index says only "arriving" or "leaving" beforehand. Such a path has a known base if the file is the very inode that a download wrote, and is no change if it has bytes that the share had. Otherwise `submit` asks.

The index is not synced. A power cut can lose an "arriving" row and keep its mark. If the user then makes a file of that very name before the next `get`, it replaces the colleague's. A sync for each batch of every download was judged too dear for that.

## What random histories found

`editing::histories` plays three artists, a job and two owners against a model that knows only the manual. Its first sweeps found eight faults that no written test had:

- An artist renames a file, a colleague deletes it, and she runs a routine `get` before she submits. The update forgot the old name, since both sides lacked it, and the new name passed for a new file. The copy now remembers those bytes until its next whole `submit`, and asks. A file that was also edited is new work.
- An update forgot a file only if the share had nothing on its way. With a file in place of its folder, `submit` called it missing for ever. The same held where both sides had put a folder in a file's place, which was seen by reading.
- A file was moved into a new folder of its own name, after a colleague had deleted it. The check that the version changes the old path was met by that folder.
- The group refused a delivery of a `chmod`, and the receiver then found those bytes in the share and took it for published. Its folder got the bit, and every later change of that file was refused. A revoked writer could have caused that before.
- No file could take the name of a folder that only a second owner had shared.
- An artist deleted a file that a colleague had changed and deleted first. That passed as the same change, and so counted as her own to take back, which a backup then did. A submission with any such repeat now counts as nobody's own. One that is killed behind its commit does not learn of repeats, so there the gap remains.
- A folder that is behind [still refuses some changes of kind](bugs/folder-that-is-behind-keeps-a-name.md).
- After a kill, a folder's "leaving" row hid the "arriving" row of the file that took its name, and so a deletion of that file.

## Old bytes

A backup that is copied over a copy has exact bases, and they are the newest. Only the bytes show what it is. `share` already asks the group for [traces](../docs/publishing.md#old-copies) of replaced files at every delivery, but judged them by what the receiver's folder had seen, which is everything. Now a trace of a writer's bytes raises a question, at no further query, and `--allow-revert` answers it.

Taking back one's own change is ordinary work. The copy keeps the hashes that its own deliveries have replaced, valid while its last delivery is still its base. A download of a colleague's change so ends them, with no code in `get`.

Not asked about: a writer's own files, as a retake may repeat earlier bytes; one file that is put by itself; and deletions, which `--delete` has already answered. So a backup that only lacks a colleague's new file looks like its deletion. The group keeps 65,536 traces for each publisher, and bytes that were replaced before those pass.
