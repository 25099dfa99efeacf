# A put of a fetched folder sends only its edits

## The problem

An artist fetches a folder, edits one file, and puts the folder back. That needs `--replace`, which also [restored every file that a colleague had changed since](bugs/put-replace-undoes-a-colleague.md).

## Where the fetched version is known

| Option | Verdict |
|---|---|
| A new record inside the copy | It would travel with `cp -r`. But a holder's copy has nothing but the share's files, and no existing copy would have one |
| The base record that owners' folders have | A mere holder has none |
| The record that `get` keeps in the home | Chosen. Every copy has one, also from earlier releases |

That record has 10 bytes of each hash, so a change can expect a hash's start. It is found by the folder's path, or by its inode and time of birth if the folder was moved. It counts only for files that go back to their own paths in the same share. A device with no copies pays one failed look for the records' folder.

## The rule

An unchanged file, link or empty folder is not sent, even one outside the capability's paths. With `--replace`, a changed file replaces only the version that was fetched. What a put has delivered counts as fetched from then on, or the next put would undo a colleague's edit of that.

A changed file could safely do without `--replace`. It still needs it, because the manual has promised that a plain `put` replaces only the writer's own files.

If nothing has changed, the put may be a repeat, or an attempt to go back to a fetched old version. Sending nothing would give both exit 0. So every file is then offered with its own hash as the expected one. That costs a unit each, as in release 0.7, and succeeds only if the share has them all.

[Testing narrowed this rule](bugs/put-leaves-out-the-users-work.md): only the very files that `get` wrote are left out.

## A wrong guess

The record was thought to hold one hash for each path. But an update kept the mark of the file that it had just replaced, until the next `get`. The first test of an edit after an update failed with a false conflict. Worse, a return to the old bytes would have counted as unchanged.

`get` now drops that mark. Records of release 0.7, and those of an update that was cut off, may still have two. Taking the later one would be a guess, since a mark is saved before its file is placed. Such a file is offered, and may replace nothing. One more `get` before the edit settles it, and `--if` does so afterwards.
