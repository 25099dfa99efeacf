# Which group a store outside its home obeys

A rehearsed restore runs in a copy of a home. If `HOME/mirrors` is a link, the copy reaches the real store, and its `prune` goes by a ledger with no grants. [The first fix](bugs/rehearsal-prunes-the-real-store.md) recorded the home's path in the store, and refused only if that home was found in another group. Three cases had no such home: one that was moved, one on another machine, and a store of release 0.6.

## The rule

A store passes to another group only with the very home that it has recorded.

`.countdown-store/home` holds the group, and the home's inode and path. If that home is not found, the group decides. A home that finds itself in a new group first writes its former group into any store with no record. It has that group in its own record of the share.

| Option | Verdict |
|---|---|
| Mark the groups that `--leave-group` made | Not built. A real move from a working group takes that option too, and neither the ledger nor `group.json` has a place for the mark |
| Record every home that uses the store | Not built. It mends only the moved home |
| Tell machines apart by their id | Not built. A container has none |
| Record the group, the inode and the path | Taken |

## What it costs

A real restore looks like a rehearsal if the home was moved, put back from a backup or upgraded, and has not served in the old group since. So it does on a disk whose inode numbers change. The mirror then copies and deletes nothing until the file is deleted, and `mirror list` names the file.

That made a new loss likely. A store of another group lists no files, so a `prune` forgot its later work without setting it aside. Such a store now keeps that list, and `mirror list` names its later work. `a_store_that_has_stayed_behind_in_a_real_restore_keeps_its_later_work_until_it_follows` failed without that.

The first version also refused a store inside a home that was put back from a backup, and failed `the_steps_lose_and_expose_nothing_forwards_or_back`. Under a relative `--home`, a new store had always been taken for an outside one and got the file, which until then did no harm. A store inside the home now ignores that file.

## What it does not cover

A tester found that [a rehearsal in the home that a move has left](bugs/rehearsal-in-a-former-home-prunes-the-store.md) still prunes the store. These are known only from the code:

- A clone of the home's whole disk has the same path and inode.
- A copy that serves in the real group, where it cannot see the first home, is recorded in its place.
- A store with no record gets none if its disk is full or away when the copy first meets the new group, or if it has none of the marks that came with release 0.5.
