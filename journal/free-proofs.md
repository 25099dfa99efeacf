# A version that changes nothing for a capability costs it nothing

## The problem

A following mount looped over 24 cached frames of one shot. Each save in another shot, which it could not see, cost it 3 units: two first blocks and a listing. A count of two passes ran out in 17 s.

The holder must verify everything against the new root, and the only way to get a proof was to pay for an operation.

## The rule

A request for a page may carry the fingerprint of a page that the holder has. The peer builds the page as usual. If it shows the same, the peer sends it and puts the unit back. If not, it refuses, which is free too, and the holder then pays as before.
Listing a file proves its entry, so the same request serves a mount that opens files and never lists them.

The fingerprint covers what the page shows of the holder's paths. It leaves out salts, hidden entries and the digests of folders that are only partly in scope, since those change with other shots. The reply is the ordinary page, so it names nothing that a paid one would not.

The peer still needs a unit in hand. So a revoked or exhausted capability learns nothing, and no promise has a new case.

## Options

| Option | Result |
|---|---|
| The grantors say whether a version touched a scope | Not built. They hold only roots, and would need each version's changed paths. The holder would also take their word in place of a proof |
| The peer compares two versions | Not built. The earlier one may be pruned, and an on-demand mirror has neither |
| Send the folder's digest, and get any page of it free | Not built. A parent's listing gives away each child's digest, so a whole tree could be listed for one unit |
| Charge when the page has changed, in the same request | Not built. It saves a round trip, but a changed file would cost its proof and then its first block, which proves it anyway |
| The fingerprint of what was shown | Chosen. The loop costs 0 units for each save, against 3 |

## What it costs

- A changed page takes one more round trip, for the refusal.
- A mount that never lists makes one free round trip for each file that it opens again after a version. One that has listed makes one for each folder on the way.
- A holder can ask for a page that it has as often as it likes. That is work for the peer with no charge, as a failing request is.
- A folder that is only partly in scope and takes several pages is free only where its pages still begin at the same places. That is over about 7,000 frames granted by number.
- A count with no unit left cannot confirm a new version.
