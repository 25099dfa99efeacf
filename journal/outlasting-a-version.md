# Outlasting a version

## The problem

`run`, and a mount or gateway with `--pin`, stay in one version of a following capability. The group does not know of that. After a `prune`, or 1,024 later versions, peers answer nothing in it. A job then failed, though none of its input had changed. On a farm each delivered frame is a version.

A file whose hash the reader knew was already carried over to the newest version. So what a job lacked was names and hashes.

## Options

All were weighed by argument.

| Option | Against it |
|---|---|
| The reader delegates a pinned child to itself | A killed job blocks `prune` until somebody revokes it. It takes a leaf, and adds 64 to a leak |
| A pin that expires | No promise may rest on a clock |
| Move on to the newest version if all that was read is the same there | A changed file that was not yet read would be served with no word. Two nodes of one job could differ |
| Peers keep the manifests of pruned versions | The grantors still forget the version |
| List everything at the start | Every job pays, in time and units, for a rare event |
| **List in the background once the version is replaced** | Chosen |

## The rule

When a later version appears, the reader lists its own from the top down, up to 256 folders. `client/src/outline.rs` does that. Each unit is a stake in the sixteenth that a device may waste, and outlines take under half of those. A folder that the device has listed before is free if it has not changed.

When peers refuse the version:

- A file in a listed folder is read from the newest version, if its hash is the same there.
- Anything below is listed in the newest version, if the first folder on its way that was not listed has the same digest there.
- All else is refused as before. No byte of another version is served.

## What it costs

A pinned reader now spends units unasked: one for each folder, which a pass pays for anyway.

An unchanged file is still lost if its folder was not listed, and something changed below the first such folder on its way. That takes over 256 folders, a folder of several pages, a count too small to spare the listings, or a `prune` that comes before they are done.
