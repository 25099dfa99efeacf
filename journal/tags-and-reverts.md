# Tags, `revert` and pruning by age

## The problem

`prune --keep` stopped at 16, and 60 jobs made 58 versions in 9 s, so yesterday could not be kept. Going back took a grant, a download and a `share` with the right options, from a folder. All options here were weighed by reasoning, and only the chosen ones were built.

## A tag is a pin

| Option | Verdict |
|---|---|
| A hidden capability | Every rule would hold at once, but a restore ends all capabilities, and `revoke --share` would delete tags |
| A list that `prune` consults | It misses expiry, a mirror that makes room, and a mirror that has yet to copy the version |
| **A part of the ledger, and one test, `is_pinned`, wherever a holder's grant kept a version** | Chosen |

A publisher serves its folder in place, so a tag with no mirror would keep a list of files and none of them. It is refused. With a mirror that is behind, the command waits, and a receiver's prune spares its replaced files for as long as a tagged version has no mirror.

## A date chooses a version

`--keep-within` needed no new command. The group already had "prune as of version N", so the date is turned into N once, and printed. Leaders' clocks can differ, so the rule is the version before the first one that is dated later: a clock that went back then keeps more. If the group has forgotten the versions of that time, the prune is refused, since it would delete files that the owner asked to keep.

## `revert` makes a manifest

| Option | Verdict |
|---|---|
| Fetch the old files, and deliver them | It keeps the receiver's folder current, but needs a receiver, and moves a shot through a laptop twice |
| A mirror builds the version | The root is all that readers trust, so a mirror could put anything in it |
| The desk lists the share, as a first `share --path` does | Every folder gets new salts, so mirrors copy and readers list it all again |
| **The desk copies the two manifests, and rebuilds the folders that change** | Chosen. No file moves |

From there it is an ordinary publication: the traces that stop old copies, the offer, and a commit that names the version it builds on. If another version comes first, it compares the two within its paths, and either fails or builds again.

Two gaps needed closing. A prune could take the old files between the check and the commit, so the desk holds a grant of the old version meanwhile. And a mirror that had the files but not the new manifest could delete them at the next prune. So the check comes after the offer, and asks about the new version.

The first trial by hand showed a side effect. Whoever publishes stays a mirror, so every later `share` and `prune` noted that the laptop was not serving. Leaving the earlier publisher in place was the neater cure, but many rules assume that the publisher has made the newest version. So the desk is dismissed at the next publication, if it has done nothing but revert.

The excludes are read as for a delivery. The ignore file itself is never reverted: an older text would expose files, and only `share --allow-exposure` may do that. Patterns that lead through links are checked on the finished version, which is then made again without those files.

## Limits

- The server's folder is behind afterwards, and `get --delete` leaves an owner's originals in it.
- A desk's first revert copies a whole manifest. That took 2.1 s for a million files on loopback, and the next 28 ms, in one run with nothing to put back.
- Only versions that a mirror has completed outlast a prune. A mirror that is off or slow skips some, and a date may choose one of those. After a prune by age, `log` no longer knows their changes. Before that, `revert` [takes their files from the versions on either side](a-week-of-editing.md#mended).
- A tag that was made after a backup is lost with the group, and a prune after the restore may take its version.
