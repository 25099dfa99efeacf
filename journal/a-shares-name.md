# A share's name stands for a device's capabilities

## The problem

Every command took a hexadecimal id. `mount show` was refused even to the show's owner, and a second shot needed a second mount.

## Showing several together

| Option | Verdict |
|---|---|
| A capability in the ledger that draws on several | A leaf would have several parents, and the counts are a tree |
| Each command loops over the capabilities | Easy for `get`. The mount and the gateway would each need their own merging, and two loops could see two versions |
| **One handle in the client** | Chosen. `get`, `ls`, `cat`, `mount`, `run` and `gateway` did not change |

A *joint* handle keeps a fixed handle of each part in its own version. A path's route, cached entry and unit belong to the first part that covers it. Only the folders above are merged, and each part pays for its own listing of those. An ordinary read pays for this with a few tests of an empty list. The handle at first had one part's id, which was [a mistake](each-part-for-itself.md).

The handle ends when any part does. The block cache and the kernel's cache do not know whose bytes they have, so going on would serve a revoked part from them. Mounting again shows the rest.

**Wrong at first.** The handle waited for each part's status to say that it had ended. But a following capability is *told* of its revocation, and then stops asking. So a mount went on showing the revoked part's cached file. The test of that case found it.

## Doubts

A pinned capability beside any other is an error that lists them, since they show different versions. A delivery takes the capability that has its paths. It does not span two: a commit has one capability, and two commits would not be one version.

A share may be called `101` or `cafe`. The name wins unless it also begins an id that the device *holds*. Comparing with all visible ids would leave an administrator of 30,000 capabilities unable to name most episodes.

## An owner's grant to itself

It is a loan, as Python's `delegate` makes: a locked file in the home names the request. The command revokes it at its end. After a kill the lock is free, and the next command in that home revokes it. No clock is involved. It costs two commands to the grantors and two rows of the audit trail.
