# What ends an on-demand mirror, and what it may open

A review of the first on-demand mirrors against their design found these faults. Each now has a test.

| Fault | Now |
|---|---|
| `owners --remove` left a former owner its on-demand appointment, and so every later version. A restore did not list it among a device's rights | It ends or is listed wherever a full appointment is. It also ends when its device publishes, as that then has every file |
| It counted against no quota, and `Ledger::check` ignored it | It counts like a full appointment, and the random histories make both kinds |
| While any follower lived, a fetch could open all of the last 1,024 versions, even those from before that follower's grant | Only those since the oldest live follower's grant. An index of those grants avoids a search |
| A mirror could revoke its own leaves while their units were out and take new ones, so its receipt had no bound. It could also delegate one | A revoked leaf keeps its place until its units are back. None can be delegated |
| A peer with both kinds of appointment could not fetch for its full copy | Its leaves cover the paths of both |
| A narrowed mirror kept what it had. Records were known only by a hash of their path | The record of an entry or page starts with its path. So it works after a restart too, with no state of its own |
| A fetch that ended after a dismissal put its bytes back | The fetcher is closed before anything is deleted |
| A read needed one of its leaf's 16 permits even to wait for another's fetch, and a leaf that had hung up on 16 waited 4 s for each later miss | Only starting a fetch needs one. A leaf with none, and no fetch under way, is refused in half a second |
| Every peer asked for its appointments every 2 minutes, beside the question about full copies | A peer with no appointment asks once, at its start. Its first reader tells it of a new one |

The simulation found one more, in seed 17. A dismissed mirror that still held units told followers that their file was *replaced*, since the grantors gave it the same "no" as for a version that was never named.
Full mirrors had that fault too, but the simulation had never dismissed one. The two answers now differ, and the mirror says "not here".

`mirror list` asks each mirror for its figures. Reports through the ledger, as full mirrors make, would have put a steady stream of hit counts from every mirror into the log.

`up` starts `cache-1` but appoints it to nothing. Appointing it to each new share would change what existing scripts see in `mirror list`, and which peer's death they notice.
