# A version whose publisher is off

A proof leads from a file to one root, so a mirror can serve a version only with that version's manifest. Mirrors fetched it from the publisher after the publication. If the laptop's
lid closed first, or `serve` was not running there, followers moved to a version that nobody could prove. Even the files that had not changed were refused.

| Option | Verdict |
|---|---|
| Serve unchanged files from the last version that a mirror has | Unsound. Without the new manifest nobody knows which are unchanged, so a reader could get a stale file |
| Followers move only once a mirror has the version | They would silently stay behind, and a pinned grant is not helped |
| Put the changed folders in the ledger | They have no bound, and grantors would see every name |
| `share` waits after publishing until a mirror has fetched it | The gap only shrinks, and it needs `serve` |
| **`share` hands the changed folders to a mirror before it publishes** | Chosen. No gap, and it needs no `serve` |

Only the last was built. `share` dials the full mirrors, 16 at a time, and each asks for the pieces that it lacks, on that connection. Once one has stored them, the others get a second more. It uses the same code as its own copy of a manifest, so
each folder is checked against the root, and unchanged folders are skipped. It stores the version as one that is not its newest, with the files that it already has. Promise 5 is untouched: a peer still
serves only a root that a capability names, and the holder still verifies.

The mirror asks the grantors whether the caller owns the share, so that no other member can fill its disk. `mirror list` and the commands that make a mirror delete use the same way in.

A mirror that missed the offer asks the peers of its own paths. Failing those, it asks the mirrors that have reported what they lack of the newest version, in the same exchange the other way round.
Naming every mirror in a capability's routes would have done too, but would have had peers take units for paths that they do not hold.

If no mirror takes the offer, nothing is published without `--allow-unmirrored`. Two exceptions keep ordinary work going. An owner's laptop stays a mirror unasked, so it counts only while a holder reads the
newest version. After a restore, a mirror with later work refuses offers until the share is published.

What is left:

- A sole mirror that is off, full or hashing for over 9 s now holds up `share`.
- On-demand mirrors keep no manifest. They may hold an unchanged file's pieces, but can serve them in the new version only with a proof from a full copy.
- If every mirror that took the offer is lost before another has copied from it, [only the publisher has the manifest](bugs/r13-offer-lost-with-its-mirror.md).
- A version that is offered and never published stays on that mirror until the next `prune`. It holds no file of its own.

## A mirror that is cut off

With the only mirror cut off, `share` exited with 6, a watch published nothing, and each `put` waited out the dial.

`share` now publishes if no mirror *answers* and the device itself serves, and says what that risks. It dials its own peer to find out, since the group takes a killed `serve` for a running one. A mirror that answers and refuses still stops it, as that will not pass by itself. The price is the case that this entry began with: a laptop that publishes while the mirror is off, and then closes, leaves nothing readable until it is back.

| A receiver | Verdict |
|---|---|
| Never waits for the offer | Readers would reach a healthy mirror before the manifest, and all turn to the receiver |
| Waits 100 ms for a dial | A far mirror, or a busy machine, would miss its offers |
| Probes its mirrors all the time | One more timer, to save one second once |
| **Waits a second for a dial, and remembers who was silent** | Taken. A silent mirror is still offered each version, behind the writer's back, and counts again once it answers |

With the mirror frozen, four puts took 1,059, 64, 44 and 47 ms, against 77 to 88 before the freeze.
