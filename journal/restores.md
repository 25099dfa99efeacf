# What a restore may not lose or mix up

## The problem

A restored group is behind its devices. It lacks the versions and shares that were made after its backup, and it gives their numbers out again.
Release 0.4 guarded one place against each: a mirror's newest version, and a library's bindings. Testers then found the other places. A publisher's `prune` and the versions
before the newest lost work. The cache and the record of a copy took one share for another.

## The options

For identity:

- **Never reuse a number.** The backup cannot know how many were given out, and the ledger indexes its shares by them.
- **File everything by group.** That is safe, but at a restore every mirror would copy again, and every copy would forget which files are its own.
- **A random id for each share.** Every existing home would need a migration, and could not tell which share its old files were from.
- **The number, with the group that gave it out.**

For later work:

- **Each command looks for it.** That is what failed.
- **Tell the ledger of the later versions.** A mirror's word would then make a version of a share.
- **Each device asks which of its versions the group knows, and the gate for deletion keeps the rest.**

## The choice

For later work, the last. When its group changes, a device asks which of the versions in its store the group keeps, and records the others. One that is published again leaves the list. While any is left, the store
gets second names in a folder that nothing deletes, before a deletion or a change of the tree. Only a whole newest version that has all their files makes that needless.

For identity, the last is the right one, but it is not built: the ledger does not record which group gave a number out. What homes do without it:

| In a home | How it is kept apart |
|---|---|
| The cache of an on-demand mirror | Disposable, so it is emptied when the group changes |
| The library and a mirror's store | Filed by name, and reviewed when the group changes. Bindings stay only if the name, number and creator all match |
| The record of what `get` wrote | Not at all |

`serve` confirms a share only with a version that is the backup's newest or is known to follow it. `serve`, `relay` and a watch end when their home moves to another group.

## What is left

- `get --delete` of a share that got a lost share's number can delete that share's files from the same folder.
- A cache from before 0.5 is not emptied if its first start under 0.5 is in a restored group.
- A mirror that the restore did not trust may not list the kept versions, so until it is appointed again it counts all but the newest as unknown.
