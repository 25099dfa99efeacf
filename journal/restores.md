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

The last of each.

A share's *origin* is the group in which it was made. The ledger keeps one row for each founding and restore, with the first number that was given out after it.
A group from before 0.5 has no row, so its shares have no origin, and the names in existing homes stay right without a migration.

| In a home | How it is kept apart |
|---|---|
| The record of what `get` wrote | Filed by origin and number |
| The cache of an on-demand mirror | Disposable, so it is emptied when the group changes |
| The library and a mirror's store | Filed by name, and reviewed when the group changes, as before. Bindings stay only if the name, number and creator all match. So an owner that shares a lost share again finds its mirrors' files |

At that review a device asks which of the versions in its store the group does not know, and records them. One that is published again leaves the list. While any is left, the store
gets second names in a folder that nothing deletes, before a deletion or a change of the tree. Only a whole newest version that has all their files makes that needless.

`serve` confirms a share only with a version that is the backup's newest or is known to follow it. A command that runs until it is stopped ends when its home moves to another group.

## What is left

Two groups that releases before 0.5 made have the same origin, none. A copy's record, or a cache that has yet to meet 0.5, can still mix up shares across a restore that 0.4 carried out.
