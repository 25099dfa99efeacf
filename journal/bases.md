# A publication changes only what it has seen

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

The device has one, and so has each of the last 16 folders that it published from.

| Who | Goes by |
|---|---|
| A plain `share`, if this home published the newest version | The device's. Moving a project, or switching between two folders, is ordinary work |
| A watch, a `share` after any other version, or a folder that is overtaken | The folder's, or the device's if the folder has none |

The home knows its version by the root, since a home that was put back has the same name. A folder is overtaken when the device goes on from somebody else's version in another folder, even if it was only ever refused.
So a person can still undo their own work by sharing an old folder by hand, and another's only from a folder that `share` has never seen.

## What a base cannot tell

Three kinds of change are also looked up in the last 16 versions, as far as some running peer holds them. From a peer only the folders of those paths are listed.

| The change | Is refused if |
|---|---|
| Adds a name for which there is [no base](#with-no-base) | A version had those bytes there |
| Is allowed by the base | A version since the base had the path so, and other owners then changed it. The folder has fetched what was taken back |
| Lets in what was excluded | Another owner changed the file, and no version since had it so |

## With no base

Nothing may be changed or deleted. A name that the newest version lacks may be new, or may have been deleted by somebody else, and only a guess can tell. It is refused if it is older than its folder in that version,
or if one of the last 16 versions had those bytes there. A path that was asked for by name and that the share lacks altogether passes, as that is how a new owner adds a shot.

Release 0.4's lists are turned into a base at the first `share`. If a `prune` has taken their versions before that, the device has no base.
