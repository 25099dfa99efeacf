# What the ledger may count as a copy

## The problem

The ledger sees no files, yet it decides which mirror a removal may dismiss, and which versions may be granted. Three bugs came from its guesses: that a publisher [still has what it published](bugs/removal-dismisses-the-only-copy.md), that an appointed mirror [will get the rest](bugs/removal-misses-unheld-version.md), and that a narrowed mirror [has lost its other files](bugs/widened-mirror-loses-earlier-versions.md). The options below were weighed, and only the one that is marked was built.

## A publisher that may have deleted its files

| Option | Verdict |
|---|---|
| Never count a publisher | Every leaver's only mirror would stay, and go on getting new versions |
| `remove` asks the publisher first | `leave`, a team's removal and `owners --remove` dismiss mirrors too, and none may wait for a peer |
| Mark each `--path` as a publication in part | A sole owner with no mirror could then not grant its whole share |
| **Record that the publisher has relied on the mirrors** | Taken. `share --path --wait` is where the manual lets a job delete its folder. A whole folder's `share` clears the mark |

A whole folder that is deleted after its `--wait` is still counted. The dismissed mirror keeps its files, so `mirror add` mends that.

## Files that may have gone with a peer

The ledger can tell when to doubt: the publisher has a part, and a peer that serves no more had a later version than the mirrors have completed. It cannot tell whether a file is really lost, so refusing there would also refuse paths that are whole. So the doubt is only shown, and `grant` asks the peers. Each marks the paths that it lacks, and a path that all have marked is lost. A mirror's failed report prompts the same question. Asking each peer for a yes or no would refuse a version that a job and a full mirror hold between them.

It costs 8 bytes for each file that a peer lacks, and only in doubt. The libraries' `grant` does not ask.

## A mirror that gets its paths back

Letting the mirror report wider versions needs no state, but is unsafe. A mirror may fetch whatever it has held, so it could claim an old version and then read it. The ledger therefore keeps the claims from before the narrowing, within the bounds of its other claims, until a prune may have deleted those files.
