# One way from a share's path to the disk

## The problem

A share has each name in composed Unicode form, and a disk has it as it was typed. Nine scripts of one tester showed what `folder.join(path.as_str())` then does: [a Mac's name seems absent](bugs/decomposed-name-is-taken-for-absent.md). The receiver and the copies each had a search of their own, and about thirty places had none.

## The options

None but the last was built.

| Option | Why not |
|---|---|
| Try the composed and the decomposed form | It misses a name that mixes them, as when a composed word is added to a Mac's name |
| List the folder at each miss | 10,000 deleted frames in one folder read 50 million names |
| One cache for the process, checked by each folder's time of change | Callers need no handle. But a folder that a farm writes is listed at every miss, and a change within one tick of the clock is missed |
| Take each spelling from the version | It fails for what no version has: withheld, excluded and deleted paths, and another owner's form |
| **`Places`: both forms, and then one listing for each folder and pass** | |

## The choice

`Places` tries the composed name, then the decomposed one, and then a listing that it keeps. So its cache can be stale only for a mixed name that was made during the pass. A name that is too long for the disk counts as absent in that form.

A path in ASCII costs no system call. The first guess was that ASCII has only one form. It has three exceptions: the Kelvin sign composes to `K`, the Greek question mark to `;`, and the varia to a backtick. A test goes through all of Unicode to show that there is no fourth.

`SharePath::as_str` must stay a `&str`, as hundreds of callers hash, match and store it. So the compiler cannot forbid the join, and `tests/paths_on_disk.rs` searches the product's sources for it.
