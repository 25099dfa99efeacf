# Publishing deliveries: by exact paths, and taking back what is refused

## The problem

Exit 0 of `put` means synced and published. The receiver's folder is also its owner's, other owners publish the same share, and one version must carry the files of many writers.
So one writer's file must not stop the others', and must not publish or wedge the owner's work.

## What a version takes

| Option | Verdict |
|---|---|
| Leave it to `share --watch` | No writer would know when its file is out, and the owner's drafts would go with it |
| `share --path` on the capability's paths | Publishes whatever the owner has changed or deleted there |
| **`share --path` on just the delivered files** | Chosen. It is the one rule of publishing, with its retries. A scope has 4,096 items, so that is the most files in a version |

Exact paths are not quite enough. A file that is delivered where the owner has deleted a folder, and not shared that, would publish the deletion of all in it. So a delivery's version may delete nothing. (That too fell short: see [trying writes](trying-writes.md).)
The writer is confirmed only if the version has its hash at its path, since the rule may also keep the share's file without any error.

## A path that the share refuses

The folder may be behind another owner at that path. The receiver cannot always know before the rename: it may lack the newest version's record, and that version may change meanwhile.

| Option | Verdict |
|---|---|
| Leave the file, and report it | The owner's every later `share` exits 2. That is harm outside the writer's paths |
| Have each refusal name its paths | Conflicts, undone changes, links, excludes and unshareable names are refused in five places, and the next one would be forgotten |
| **Split a refused version in halves, and take back a single path that is refused** | Chosen. It needs only "this was bad input". Halves take turns with new deliveries, so a hostile writer slows the others by about half at worst |

Its cost: a fault of the whole folder, such as a damaged record, takes about two failed tries for each file, and takes them all back. No bytes are deleted, and none of them was confirmed.

A replacement exchanges the two names, so it keeps whatever had the name at that instant, even a save that came after the check.

## The log

A note is synced before the rename, with the staged file's inode. After a restart, a path that has that inode was renamed, and is published. "Published" is synced before the writer hears it,
since a note that came back after a power loss could otherwise take back a confirmed file. One sync covers all who wait.

## Wrong in the first version

- **A file that was published just before a kill could be taken back**, if the next run's publication was refused, as after `receive --stop`. The newest version then named a file that had left the folder.
  I found it by reading, and `a_file_that_was_published_just_before_a_kill_is_never_taken_back` failed until the receiver looked at the newest version first.
- **A version that failed for a passing reason was joined with new deliveries.** One folder that could not be synced would have stopped every writer. It now waits apart from them. No test covers that.
- **There was one staging folder**, so a render disk that is mounted inside the share could receive nothing. Each such disk now has its own.

## How it is tested

`tests/cli/writes/faults.rs` attaches `strace` to the receiver, and kills it at the first system call of each of seven steps, for a new file and for a replaced one. It also fails its syncs, fills its disk, and kills each grantor and the mirror once amid a put.
Not yet tried: a power loss, NFS, and the lab, the simulation and the fault audit.
