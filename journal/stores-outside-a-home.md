# Which group a store outside its home obeys

A rehearsed restore runs in a copy of a home. If `HOME/mirrors` is a link, the copy reaches the real store, and its `prune` goes by a ledger with no grants. [The first fix](bugs/rehearsal-prunes-the-real-store.md) recorded the home's path in the store, and refused only if that home was found in another group. Three cases had no such home: one that was moved, one on another machine, and a store of release 0.6.

## The first rule

A store passes to another group only with the very home that it has recorded.

`.countdown-store/home` holds the group, and the home's inode and path. If that home is not found, the group decides. A home that finds itself in a new group first writes its former group into any store with no record. It has that group in its own record of the share.

| Option | Verdict |
|---|---|
| Mark the groups that `--leave-group` made | Not built. A real move from a working group takes that option too, and neither the ledger nor `group.json` has a place for the mark |
| Record every home that uses the store | Not built. It mends only the moved home |
| Tell machines apart by their id | Not built. A container has none |
| Record the group, the inode and the path | Taken |

## What that cost

A real restore looks like a rehearsal if the home was moved, put back from a backup or upgraded, and has not served in the old group since. So it does on a disk whose inode numbers change. The mirror then copies and deletes nothing until the file is deleted, and `mirror list` names the file.

That made a new loss likely. A store of another group lists no files, so a `prune` forgot its later work without setting it aside. Such a store now keeps that list, and `mirror list` names its later work. `a_store_that_has_stayed_behind_in_a_real_restore_keeps_its_later_work_until_it_follows` failed without that.

The first version also refused a store inside a home that was put back from a backup, and failed `the_steps_lose_and_expose_nothing_forwards_or_back`. Under a relative `--home`, a new store had always been taken for an outside one and got the file, which until then did no harm. A store inside the home now ignores that file.

## What it did not cover

A tester found that [a rehearsal in the home that a move has left](bugs/rehearsal-in-a-former-home-prunes-the-store.md) still prunes the store. These are known only from the code:

- A clone of the home's whole disk has the same path and inode.
- A copy that serves in the real group, where it cannot see the first home, is recorded in its place.
- A store with no record gets none if its disk is full or away when the copy first meets the new group, or if it has none of the marks that came with release 0.5.

## A store belongs to one group for good

That rule replaced the one above. Four bugs had come from asking which home is the real one: [a rehearsal in a former home](bugs/rehearsal-in-a-former-home-prunes-the-store.md) lost a version, and three real restores were refused. The steps of the loss and of one refusal leave the same homes and store, so no better record could have mended both.

Now nobody asks. In any other group than the store's, a device links the objects into a store of its own, and changes only that.

| Question | Options | Taken |
|---|---|---|
| Where is the new store? | Beside the old one, or inside it | Inside, as `group-ID`. `mirrors/SHARE` may itself be the link or the mount, and then only the inside is on the same disk |
| Which stores? | All, as planned, or only those outside the home | Only those outside. A store in the home is copied with it, and had none of these bugs. A second one would have given every restore a step more |
| A disk without hard links? | Adopt the old store, as planned, or copy | Copy. An adopted store is what its user is then told to delete |
| When? | Before `serve` answers, or at the first work on the share | At the first work. Reads come from the old store meanwhile, and a rehearsal leaves nothing in the stores that it does not use |
| Does the old store replace setting later work aside? | Planned | No. The library forgets the later versions at a prune, and the user deletes the old store. So later work is still set aside, from the new one |

A name that has passed to another owner gets an empty store, since links would have served the first owner's files.

The same report mends [a copy whose appointment the backup lacks](bugs/backup-of-0-6-forgets-a-waiting-unshare.md). The home records that a store is from an earlier group and that this one has never used it. `unshare` in a restored group asks the serving peers, deletes nothing, and exits with 6. Asking alone failed the first test: an owner that is no administrator sees only the devices that it deals with. So the device tells the ledger once, which makes it one of those.

It costs a real restore one step for each store outside a home, which used to follow its very home unasked. Until the old store is deleted, a prune frees none of its files. A rehearsal leaves its store on the real disk, which the real group then names. So it does with the work that it sets aside as later than its backup. A dismissed mirror's copy from before a restore now fails an `unshare` too, as nothing tells it from a forgotten one.

A clone of the home's whole disk is now covered. A store of release 0.6 still gets no group if its disk is away or full when the copy first meets the new group.
