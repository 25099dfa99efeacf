# A publication changes only what it has seen

**Replaced by [a folder's record](a-folders-record.md).** Nothing below is in the code any more.

## The problem

Twelve cases at 3954324 dropped or undid work with exit 0. Most came from one guess: that the last version which a device *published* tells what its folder *holds*.
A version also has rows that were never read from the folder: those outside `--path`, and those of unfinished files. And `prune` deleted the versions that the guess rested on.

## The rule

A publication changes a path only if the newest version has it as this folder last published it. Bytes, the executable bit, links' targets and folders count. Times do not.

## Where the base lives

| Option | Why or why not |
|---|---|
| A list of scopes, each with the root of a version, as in 0.4 | It cannot say "all but this file", grows with each new `--path`, and is lost in a `prune` |
| A flat file of paths and hashes | A million files would be read or written for each version of a watch |
| **A tree in the library, like a version's** | Chosen. It shares its folders with the versions, so a sole owner's base is the newest version and costs nothing. `prune` keeps its folders, but no file or hash tree |

One function lays what was read over a stored tree. Over the newest version that gives the next version, and over a base the next base. In a base a folder has a time only if it was
read whole, which tells "this folder had no such file" from "never looked".

A run stores its bases as pending before it publishes. If it is killed, the next run looks for that version in the group. After more than 17 versions that no mirror holds it may not find it, and then refuses too much.

## Whose base

The device has one, and so has each of the last 16 folders that it published whole, and of 16 more of which it published only paths. One more is for a stranger, which is any other folder. That may be a copy of any age, so its base has
the device's own changes and none of the work that the device took over from others. Until it takes over any, all are the same tree.

| Who | Goes by |
|---|---|
| A plain `share` of a known folder, if this home published the newest version | The device's. Switching between two folders is ordinary work |
| A watch, a `share` after any other version, or a folder that is overtaken | The folder's |
| A stranger | The strangers' |

The home knows its version by the root, since a home that was put back has the same name. A folder is overtaken when the device publishes from another folder over a version that its base does not wholly have. It is also overtaken by [a job's folder](bugs/path-from-wrong-folder-deletes.md), which was never read whole, unless it is a job's for the same paths.
A folder is known by its name, by where that leads, or after a rename by its inode and time of birth. So a person can still undo their own work by sharing an old folder by hand.
They can undo another's only by putting old files into a folder that had the new ones, which is an edit like any other. A folder that only takes its name has another time of birth, and is a stranger.

| For a stranger | Why or why not |
|---|---|
| The device's base | That was the first rule, and [an old copy undid a fix](bugs/stale-folder-undoes-work.md) |
| No base | A sole owner could not move a project and go on, nor a job publish each take from a new folder |
| A list of the paths that others changed | A stranger that published one path would become known, with a base that has all the rest |
| **A tree that follows only the device's own changes** | Chosen. A path that another owner has changed stays behind in it for good. It reads only the folders that a version changes |

## A job's work

A new folder's base is a guess: that it is a copy of the project, and so has had the device's own work. That is wrong for what a job published from a folder of its own.
So two more kinds of tree are kept. One for each folder has only what was read from it. The main tree has what the device published from folders that were ever read whole, or while it had only one.
Where the device's base differs from the main tree, the path is a job's work. Until some folder is read whole, so is all the rest, but any folder may edit that.
A folder that has only taken another's name has had nothing read from it.

| At a path that was never read from it, a folder that | May |
|---|---|
| Is read whole | Not change a job's work |
| Names the path | Replace a job's work with a file that is no older, and is not what the main tree has. Delete it only if a job's folder was last read for the very same paths, and it has such a file or one of the job's |
| Names the path, and is overtaken | Also replace any file that is the device's own work with a later one, unless its base has that |

| Option | Why or why not |
|---|---|
| Treat a job as another owner | No take could come from a new folder, and no copy could ever change that shot |
| Let a stranger go by the last whole folder's base | Of two whole folders, each lacks the other's changes. A share that began with `--path` has none |
| Go by the folder that each file is served from | A rename or a mirror changes that, and links, folders and deletions have none |
| Give a new folder a base of only what was read | A file that is open during a watch's first version would count as seen to be absent |

## What a base cannot tell

Three kinds of change are also looked up in the earlier versions that the group remembers, as far as some running peer holds them. From a peer only the folders of those paths are listed.

| The change | Is refused if |
|---|---|
| Adds a name for which there is [no base](#with-no-base) | A version had those bytes there, and other owners then changed that |
| Is allowed by the base | A version since the base had the path so, and other owners then changed it. The folder has fetched what was taken back |
| Lets in what was excluded | Another owner changed the file, and no version since had it so |

A search of every version for every new frame would make a job's publications quadratic. So it goes back to the device's last version, and 16 versions at least unless a base has the part that is read.
It goes further only for a file that is old enough to be a copy from there, or was in the folder when that was first shared, and for what was excluded. Dates thus only add refusals.
Nothing is searched before another owner's first version, and the search ends once 16 versions could not be listed.
Where a version cannot be searched, a file that [looks like a copy from it](bugs/fetched-file-comes-back.md#pruned-versions) is withheld.

## With no base

Nothing may be changed or deleted. A name that the newest version lacks may be new, or may have been deleted by somebody else, and only a guess can tell. It is refused if it is older than its folder in that version,
or if an earlier version had those bytes there. A path that was asked for by name and that the share lacks altogether is spared the first test, as that is how a new owner adds a shot.

Release 0.4's lists are turned into bases when `serve` starts, or else at the first `share`. Each goes to [the folder that its files are served from](bugs/stale-folder-first-after-upgrade.md). Any other folder has no base, unless the share has one owner.

## Seeds played

With the last change to these rules, the random shows passed 29 seeds of the sole owner and 9 of several owners. One line earlier they passed 78 and 21, and none failed. That is not the hundreds that were wanted.
Before that, the show of several owners met [one false refusal](bugs/fetched-file-comes-back.md#pruned-versions), which is mended. The stricter checks were themselves wrong in two ways, and were corrected:
a folder that has caught up may count as behind no longer, and every name is in doubt after a restore whose version cannot be listed.
