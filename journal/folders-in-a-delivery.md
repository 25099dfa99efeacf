# A delivery deletes folders and links, and catches its receiver's folder up

## The problem

`submit` refused ordinary work in two ways. A renamed folder [left an empty one](bugs/submit-cannot-replace-a-folder.md) whose name no file could take. And after a second owner's `share`, [nobody could submit those files](bugs/second-owners-share-stops-a-submit.md). Both came of the receiver knowing only files, and only its own folder's.

## A folder that goes

The writer names the folder beside its files, for a unit. In the turn, the receiver checks that the delivery deletes all that is in it.

| If a colleague has added a file there | Verdict |
|---|---|
| A conflict | Nobody has changed a path that the writer touches, so it would refuse ordinary work |
| Delete the file too | It undoes the colleague's work |
| **The folder stays, with that file** | Chosen. Only a file that needs the folder's name is refused |

The replaced files lie in the folder until a prune.

| Option | Verdict |
|---|---|
| Rename the whole folder to a hidden name | One call, but it would hide a file that the owner saves there at that instant |
| **Move the hidden files up, and `rmdir`** | Chosen. The kernel refuses if anything else is there. Prunes and settling already search for hidden names |

The overlay has only the top folder, and the rule of publishing works out the rest. Each change that it finds must be one that the writer named, so a file that the owner has deleted and not shared stops the delivery, as before.

A granted folder is never deleted. Its holders could not tell that from a rename, and their next `get` would fail.

A file that becomes a folder needs no second version either. Each new path below it says so, since a path is judged when it is staged, before the receiver has seen the deletion. The commit checks that the deletion is there.

A link is named by a hash of its target, so it has a base as a file does. The receiver's look-up of the newest version used to leave links out. With that, the settling after a kill would have taken any link's deletion for committed.

## A folder that is behind

| Option | Verdict |
|---|---|
| The receiver runs `get` on itself | It fetches files only to replace them, and a second owner's large share would be copied unasked |
| Stage everything, and decide at the commit | Every true conflict would cost its upload |
| **At a mismatch, ask what the share has** | Chosen. The common case asks nothing more |

If the share has just what the writer's copy had, the file is staged. The commit then needs two things: the share still has that, and the folder's file is its own base or the share's. So the owner's unshared edit is never replaced, though that refusal comes only after the upload.

A `put` with no base was still refused there, and so was a change where the folder has a link or a folder and the share has something else. [A later rule](a-folder-that-is-behind.md) covers those.
