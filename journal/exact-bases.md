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

A delivery goes on after its writer has died. So the question is a command: a "no" also bars the name. The ledger keeps 64 names for each device.

The same name covers a retry inside one process, which had the same bug. The note is synced before the commit, in place of the record's earlier sync, and its lock makes two submissions from one copy take turns.

### What the group answers

At first it answered yes or no, and each hid a guess.

A yes did not say whether a colleague had made some of the changes first, so the copy [took them for its own](bugs/killed-submit-owns-a-colleagues-change.md). To count no killed submission as the copy's own would have been one line, but an artist could then not take back her own rename without an option. The receiver now tells the group, which keeps one more bit.

A no was also given for [a name that 64 others had pushed out](bugs/forgotten-submit-counts-as-unpublished.md).

| Option | Verdict |
|---|---|
| Keep more names | The same bug, later |
| A copy first settles the notes of the device's other copies | One that is in flight cannot be settled, and may be killed next. Uploads push names out too |
| Read the device's count of names before each commit | A round trip for every `submit` |
| **Names that mostly rise, and the greatest published one that was dropped** | Chosen. It is 9 bytes for each device |

A name starts with the time in seconds. One above that greatest name is surely unpublished, and any other unknown one is *forgotten*. No answer rests on the clock: a wrong one only makes more names forgotten. `submit` then asks until a `get` has looked, even if the copy shows no change, since the artist may have taken her edit back. An upload page still delivers a forgotten upload again, into its own folder.

## A cut-off `get`

A download that fails now syncs the folders that it has written to, and settles those files. A kill cannot, and an unsynced "this is in place" could outlive the rename in a power cut, which would make an old file's edit pass for an edit of the new one. So the index says only "arriving" or "leaving" beforehand. Such a path has a known base if the file is the very inode that a download wrote, and is no change if it has bytes that the share had. Otherwise `submit` asks.

The index is not synced, so a power cut could [lose an "arriving" row and keep its mark](bugs/power-cut-makes-a-file-fetched.md). A sync for each batch of every download was judged too dear, and that was the wrong question: the record is synced at that very moment, and now says "arriving" too. That is two rows of 33 bytes for each file, and no sync. Taking a mark with no row for a doubt would have been free, but every file of a copy from release 0.7 looks like that.

A lost "leaving" row remains. The file then looks deleted by the user, and the share has lost it too, so the deletion changes nothing unless someone has put back those very bytes.

## What random histories found

`editing::histories` plays three artists, a job and two owners against a model that knows only the manual. Its first sweeps found eight faults that no written test had:

- An artist renames a file, a colleague deletes it, and she runs a routine `get` before she submits. The update forgot the old name, since both sides lacked it, and the new name passed for a new file. The copy now remembers those bytes until its next whole `submit`, and asks. A file that was also edited is new work.
- An update forgot a file only if the share had nothing on its way. With a file in place of its folder, `submit` called it missing for ever. The same held where both sides had put a folder in a file's place, which was seen by reading.
- A file was moved into a new folder of its own name, after a colleague had deleted it. The check that the version changes the old path was met by that folder.
- The group refused a delivery of a `chmod`, and the receiver then found those bytes in the share and took it for published. Its folder got the bit, and every later change of that file was refused. A revoked writer could have caused that before.
- No file could take the name of a folder that only a second owner had shared.
- An artist deleted a file that a colleague had changed and deleted first. That passed as the same change, and so counted as her own to take back, which a backup then did. A submission with any such repeat now counts as nobody's own.
- A folder that is behind [still refuses some changes of kind](bugs/folder-that-is-behind-keeps-a-name.md).
- After a kill, a folder's "leaving" row hid the "arriving" row of the file that took its name, and so a deletion of that file.

A later sweep of 134 seeds with kills, on a crowded machine, lost no file and undid nobody's work. Nine seeds failed, each on a refusal or a count that the model does not allow. Kills fall by the clock, so some do not repeat.

| Seeds | What happened | Cause |
|---|---|---|
| 10, 243 | A conflict at a path that the model has no change for | The model's. In 243 the artist had deleted an empty folder, which a colleague had made a file. It now knows which folders a copy has had. 10 looked the same, and did not repeat |
| 48, 201, and later 110 | An emptied folder is in the way of `get`, or is submitted as new | The test's. In 110 the artist had moved a folder with a killed download's working file, and the test's way out left that folder as not empty. So it was her own new folder. The other two did not repeat |
| 204, 281 | The receiver's folder differs from the share at a folder's name | They passed once that folder could catch up |
| 290 | The same | [A bug](bugs/deletion-leaves-a-folder-in-the-record.md), now fixed |
| 248 | The receiver's owner shares a new file, and is told of a conflict | The model's. A `revert` had put an empty folder there |
| 19 | `submit` exits with 6, as another delivery "is not finished", after two killed ones | A bug that [catching up](a-folder-that-is-behind.md) had mended in passing |

To play those seeds again showed little, as the kills fell elsewhere. What worked was to take each kill's outcome from the log, force it to be *at once* or *after the end*, and print all three trees after each command. 248 and 290 then repeated exactly. 110 needed one `get` that was killed midway, and came back in one play of five.

Seed 19 was first blamed on a lock that a killed writer's session still held, but 185 rounds of two kills and a repeat met none. The kills had only left a file staged, and a refusal does that too. Such a file gets no first look. The commit then paid for new folders before it asked the share, found in its turn that one was unpaid, and told the writer to try again, for ever. `a_refused_edit_in_another_owners_new_folder_can_be_sent_again` plays it.

### A second reading of the oracles

Five changes made the oracles accept more. A reader who wrote none of them compared each with the manual and the code. Each excuses a refusal or changes what the test does next. None touches the checks for lost, returned or undone files.

| Change | Verdict |
|---|---|
| `histories`: a conflict at a folder that the artist has made or deleted | Sound. The error must name that path, and the share must have a file there that the copy never had. The copy and the share must still be unchanged |
| `histories`: the receiver's owner saves no file where the share has a folder | Sound. That folder is behind, so its refusal is right. The second owner makes the change, and must succeed |
| `histories`: the way out removes a folder that has only hidden files | Too wide. It also cleared a killed download's working files from the share's own folders, which is the job of `get`. It now does so only in folders that the artist has made |
| `folders`: a holder's whole `get` may refuse a file that the folder has deleted | The case is exact, but the refused `get` could have written any part. It must now leave every file as it was, as its error says |
| `promises`: the end of an exclude may be refused for a renamed movie | Too wide. An old name stayed excused after the main folder had published it again. The excuse now ends there |

The sentence that [the manual](../docs/publishing.md#deleting-files) got was true before, since "Ask a holder too before a get brings back deleted files". But it was no mere restoration. The lost one spoke only of an *earlier* version, and a holder is refused the newest too. It also left out that only a `get` into that folder is meant, and now says so.

Two older gaps remain. `histories` excuses every refusal that says "a folder or a link is at", and `promises` does not require that an old name is refused.

## Old bytes

A backup that is copied over a copy has exact bases, and they are the newest. Only the bytes show what it is. `share` already asks the group for [traces](../docs/publishing.md#old-copies) of replaced files at every delivery, but judged them by what the receiver's folder had seen, which is everything. Now a trace of a writer's bytes raises a question, at no further query, and `--allow-revert` answers it.

Taking back one's own change is ordinary work. The copy keeps the hashes that its own deliveries have replaced, valid while its last delivery is still its base. A download of a colleague's change so ends them, with no code in `get`.

Not asked about: a writer's own files, as a retake may repeat earlier bytes; and one file that is put by itself.

### Traces that the group has dropped

The group keeps 65,536 traces for each publisher, which a farm's retakes can fill in days.

| Option | Verdict |
|---|---|
| Add them to the list of deleted files, which goes to every owner and mirror | Complete, but each addition reads the whole list, and a restore reads it as deletions |
| The copy remembers what its downloads have replaced | Every following copy grows for ever, and a folder that is fetched anew knows nothing |
| Ask about a file that is dated before the one it replaces | That is also the advised way out of a conflict: move your file away, update, and move it back |
| **The publisher appends them to a file of its own** | Chosen |

It costs 8 bytes for each replaced file, and one sync for a version that replaces any. A receiver reads the file only once the group has dropped a trace of that share. [What another device has replaced](bugs/another-owners-trace-is-dropped.md) is left.

### A backup that only lacks a file

No old bytes come back, so only the folder can show it. The index now has the time of the download that brought each file. `submit` asks about a missing file if its folder has no unchanged file of that download or a later one, and either:

- the folder is dated before that download, though a deletion dates it anew, or
- all its unchanged files have been written again since.

Each simpler rule was dropped on paper, for ordinary work that it would have refused. `a_colleagues_file_that_is_deleted_on_purpose_needs_no_more_than_delete` plays most of it.

| Rule | Would refuse |
|---|---|
| Ask before deleting any file that another has made | Every clean-up |
| The folder's date is before its status time | `rm`, and then `chmod -R` |
| The folder's date is before the download | A prepared folder that is moved into another's place, a vendor's folder that is unpacked over a shot, and an `rm` on a file server whose clock is behind |
| The folder was made anew | A shorter render into a fresh folder |
| All that remain were written again | Every later deletion in a folder that once came from a backup |

A build that writes all of a folder again, some files with the same bytes, is still asked about a colleague's later file that it drops. [A tool that leaves neither sign](bugs/undated-backup-passes-for-a-deletion.md) is `rm`.
