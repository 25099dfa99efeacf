# A copy that nobody asked for leaves room

## The problem

A device that has published becomes a full mirror when another owner publishes. It copied the share into its home until [that disk was full](bugs/second-owner-fills-the-servers-home.md), and could then neither publish nor receive.

## Options

These were weighed, and the last two were built.

| Option | Verdict |
|---|---|
| It copies nothing | Two owners with no mirror rely on each other. `--wait` would fail, and a job's frames would have one copy |
| It always adopts its own folder | That brings back two losses: a [scratch folder that counts as a mirror](bugs/mirror-that-published.md), and a [granted version that is overwritten](bugs/former-publisher-never-stores-its-version.md) |
| It keeps a tenth of the disk free | A large disk that is 91% full would refuse every small copy |
| It copies only what fits well, and otherwise adopts | Undone. It brought back losses on small homes: a [false `--wait`](bugs/wait-counts-the-sources-own-folder.md), and a [trusted scratch folder](bugs/removal-trusts-a-deleted-scratch.md) |
| It copies only what fits well, and otherwise says so | Taken |

## The rule

One version may take half of the free disk, and must leave 1 GiB, or 1% of a small disk. If it does not fit, the device stores only the files that a `--wait` asks for, and `mirror list` says why. `mirror add` lifts the rule. It is all in `crates/mirror/src/unasked.rs`.

## What it costs

A device with room still makes its second copy. One without counts as no whole copy until there is room, or its user adopts the folder.

The first build adopted for good. An existing test caught that: `mirror verify` then passed for a granted version that the folder's next update would destroy, even once there was room. The second adopted only while the newest version did not fit. But a device cannot know whether a folder stays, however short its disk is.

The first build also kept a quarter of a small disk free. The same test showed that this refuses a file of three bytes with 2 MiB to spare.

## No show is copied unasked

With room, a second owner's edit of 27 bytes still copied a show of 100 MiB into the server's home, and then into the laptop's. Now each home has 1 MiB.

| Option | Verdict |
|---|---|
| It copies nothing | As above. The laptop's edit would also go off with the laptop |
| A second owner's `share` goes through the receiver | `submit` does that, when the owner says so. A share need not have a receiver |
| Only what it has nowhere | Right for the server. The laptop has one file, and would fetch the show |
| **The same, if that is at most half of the version. Up to 64 MiB, everything** | Taken |

The 64 MiB is a judgment, not a measurement. It keeps two owners of a small share each other's mirror, at a cost that nobody notices. The files of a `--path --wait` are asked for, and keep the earlier rule.

Above that size, a former publisher no longer counts as a whole copy, and no longer stores the version that it serves from its folder. So saving over a file there breaks a pinned grant, as it does for a share with one owner. `mirror list` says so, and `mirror add` or `mirror adopt` mends it.
