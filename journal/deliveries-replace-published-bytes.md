# A delivery replaces only what was published

## The problem

`put --replace` [took the owner's unshared fix](bugs/put-replaces-unshared-work.md), and a prune then deleted its only copy. The manual promised the opposite.

## The rule

A delivery replaces or deletes a file only if one of these holds:

- The folder's record or the newest version has those bytes at that path. Modes and dates do not count.
- Its writer wrote it, or names it as the base that its copy fetched.

And no program may be known to [have it open for writing](bugs/delivery-hides-an-open-file.md).

## The options

None but the last was built.

| Option | Why not |
|---|---|
| Replace it, and keep it from every prune | The bytes survive, but the owner's work leaves its name with no word |
| Hash each file in the way at the first look | Every retake reads the take that it replaces. A rotten frame fails the test, so no retake could mend it |
| Go by the stamp alone | A `chmod`, a `touch`, or a folder that `get` filled would refuse every retake |
| **The stamp, and else the hash, in the publication** | |

The publication has the record, the newest version and the stamps at hand. A file with its recorded stamp is not read. Any other is read once, in the folder's turn, where the new file is read too.

## The price

The refusal comes at the commit, after the bytes were sent. They stay staged, so the repeat after the owner's `share` sends nothing. A trim is refused whole if an unshared frame lies in its range.
