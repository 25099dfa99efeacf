# The salted folder tree

One secret for each version was replaced: see [true copies and cheap versions](true-copies.md).

A read must prove its file against the capability's root with no listing first, and "no name outside a capability's
paths is shown, not even by a proof". A plain Merkle tree shows no name, but it confirms guesses: studio names are as
predictable as `sh020`, and whoever has a candidate file can hash it and look for that leaf among the siblings.

This was settled by argument. Only the chosen design was built.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| Shape | One tree over all paths; a tree for each folder | For each folder. A folder's entries are then adjacent leaves, so a page is one range, and empty folders exist |
| Salts | Random; derived from a secret for the share; from a secret for the version | For the version: a keyed hash of all its rows under the owner's key. Random salts give an unchanged folder a new root. A secret for the share lets someone who once saw everything, and now holds a narrow capability, test guesses at the new version |
| Salts in a listing | One for each entry; one key for the folder | The key, where the folder is wholly in scope. It saves 16 of 76 bytes for a frame. Elsewhere each shown entry brings its own |
| Completeness | A count in the folder's entry; a count behind a hash | Behind a hash with the folder's key. In a path's proof that is one more sibling, which says nothing. A whole listing opens it |
| Totals in folder entries | Yes; no | No. They would need a second commitment to stay hidden above the scope. Owners and mirrors measure the manifest; other holders walk the listing |

The count has to be committed. Were it only claimed, a peer could claim one count for the first page and another for
the second, so that the same cursor meant a different leaf, and skip entries between two valid pages.

A proof does not make a name safe, since an owner can put anything under a root. Listings and manifests both refuse
names that are not one canonical part of a path.

## What it costs

In the tests, 100,000 frames list in at most 7 pages, and a read of one of them carries under 1 KiB of proof. Listing
and verifying 1 M files in 1,000 folders took 1.55 s on one core. Any change to a share changes every salt, so no part
of a listing or manifest can be reused by the next version; file hashes and their trees are.

## What stays unproven, or shows

- **Absence.** "No such path" is the peer's word. A proof would show the neighbours' names. Only a whole listing of the
  folder proves it.
- **Listings of a folder that is partly in scope.** Each entry is proven, but a lying peer can leave some out, or repeat
  them on a later page.
- **Rough size and rank.** The depth and turns of a proof, and the cursor, tell about how many entries a folder on the
  way has and where the visible ones sort among them. Padding would hide it and lengthen every proof.
- **Mirrors see every name.** A mirror of one folder gets the whole manifest, secret included, because it must prove
  paths and list for any capability.
