# Whose folder it is

`HOME/mirrors` may lead to a disk that others use. A mirror went by names there: a folder with 64 hex digits was its own, and so was the store as a whole.
That [deleted a user's folder](bugs/users-folder-named-as-a-version.md), and let [two mirrors work in one store](bugs/two-mirrors-in-one-folder.md).

**The rule: outside its home, a mirror deletes only what it has marked, or what its library's records name.** `crates/mirror/src/own_names.rs` has it, and every walk and deletion goes through that.

| Question | Options | Choice |
|---|---|---|
| What is marked? | The store, with a list of what was there before; or each version's folder | Each folder. A user may add one later |
| Where? | In the home; in the folder; or in `.countdown-store` beside it | Beside it. A home can come back from a backup, and any name in the folder may be a shared file's |
| What of release 0.4, which made no marks? | Believe the names; refuse; or ask the library | In the home, the names. Elsewhere the library, and the answer is then marked |
| What if a full disk takes no mark? | Refuse to delete; or remember the answer | It is remembered for that deletion, as `prune` must free a full disk |
| How is another device's store known? | A lock; its key; or its key with the inode number of `.countdown-store` | The last. A lock misses a mirror that is off, and the key alone would refuse a mirror that is seeded with a copy |

A mark that is lost costs disk, never a file.
