# What a restore may not lose or mix up

`serve` no longer confirms a share: see [confirming a restored share](confirming-a-restore.md).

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

The comparison belongs to the store and not to the home, since their disks can come back apart. An empty folder in the store says which group it was compared with. Files in the folder of a
version that the library does not list count as later work.

For identity, the last too. The ledger lists the groups that it was restored from, each with its backup's count of shares, and so knows which gave a number out. It also knows which shares are older than
format 6. Only those can own what an earlier release filed under the number alone, so no home is rewritten.

| In a home | How it is kept apart |
|---|---|
| The record of what `get` wrote | Filed by number and group |
| The library and a mirror's store | Filed by name, and reviewed when the group changes. Bindings stay only if the number and its group match. Those of a share that the group lacks are listed, and come back with a backup that has it |
| The cache of an on-demand mirror | Disposable, so it is emptied when the group changes. One from 0.4 keeps the shares that are as old |
| Listings, and the newest version that was read | Filed by capability, or by the present group |

`serve` confirms a share only with a version that is the backup's newest or is known to follow it. `serve`, `relay` and a watch end when their home moves to another group.
Each mirror [checks the versions](earlier-versions.md) that the backup says it holds.

## Costs and limits

- Each `get` asks the grantors one more question.
- A restore that release 0.4 made recorded no origins, so shares that it mixed up stay so.
- A mirror that the restore did not trust may not list the kept versions. Until it is appointed again it counts all but the newest as unknown, which can only keep more.
