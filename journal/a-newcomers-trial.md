# A newcomer's trial

## The question

The manual had just been cut to under 36,000 words. Could a stranger still use the system, and explain it, from the README and `docs/` alone? A model that had seen neither the source nor the journal tried, with the program of 0.8.0.

It ran `demo`, the README's example and all eleven guides on groups made by `up`, with a few small frames. Seven guides and the README ran as an ordinary user. The four that mount ran as root, because only root could open the machine's `/dev/fuse`. The portal listened on loopback.

Not tried: building, installing, real hosts, a browser and a long link. This is one reader, on one machine.

## Steps that failed

Every guide reached its stated result.

| Step | What happened | Mended by |
|---|---|---|
| A grant to `render-1` under `up` | "no device is named". Eight guides name devices that `up` does not make | One line in [Try it](../docs/commands.md#try-it) |
| The portal on port 443, as an ordinary user | "Permission denied" | A sentence in the guide |
| The `awk` line of "reading too fast", with no reader | `CAP` becomes the word `CAPABILITY` | `if ((getline) > 0) print $1` prints nothing |
| `mirror add` by a new owner, before `mirror allow` | It worked, though the manual says that only administrators may. `up` has its peers allow everyone | A sentence in Try it |

Reading the guides' tests afterwards showed one more. A test takes `countdown serve --listen ...` from the prose of the farm's guide, and the shortening had cut it. **Tests read more of a guide than its `sh` blocks.** The command is back.

## Output that puzzled

- After a `revert` to version 1 of 3, `versions` lists only 3 and 2. `prune --keep-within 7d` says "all stay", and then "pruned to 2 versions". Both commands count root hashes, and `log` and `grant --version 1` still know version 1. Now `versions` tells an owner that "version 1 is the same as version 3", if a mirror holds it. Nothing was lost here, but a check of the rule found [a prune that did lose a version](bugs/prune-by-age-takes-a-repeated-version.md).
- That prune "freed 0 B in this device's library, and the copies on 1 mirror", though no version went. Now it says that no version had to go, and names no mirror.
- `audit --team` shows the team's grant with "0 served so far", above a total of 42. The reads are on the rows of its members' leaves, and the grant's row now says so.

## Words and sentences

| Where | Trouble | Now |
|---|---|---|
| *Library*, in the output of `prune` and `unshare` | The manual's only library was the Rust one | In the terms |
| *Pass* | Most guides use it, and the terms lacked it | In the terms |
| *Leaf* | "A capability that reads are made under" seemed true of every capability | Says which are not |
| *Seal*, *check* and *following*, in the architecture | Used with no explanation | Replaced or linked |
| *Link*, in the guide to a delivery | A URL and a symbolic link, in neighbouring sentences. In the cloud's guide it is a network | Each is named |
| `--destroyed` | Used before its warning | Linked |
| The lost server | `admin` "has no copy", and is later the mirror in `--on admin` | Says that it stands for the mirror |
| The contractor's receipt | "After the second" line, which was not printed when no unit was outstanding | Speaks of the number |
| `usage` shows "what the fleet read and wrote" | It shows one sum | Says so |
| The proof of a missing name, in Shares | Read twice | Reordered |
| *Plain*, *starved*, *the lab* and *void*, in the README's table of speed | Not explained on that page | Not changed here |

The architecture's section on formats paid for most of the new words. [The map of the code](../testing/docs/code.md#formats) says the same.

## Two explanations

These were written before any source was opened. The reader had by then read the guides and 12 of the other pages, but not the mount's.

### Publishing

1. `share` walks the folder and hashes the files that have changed.
2. It compares each with the folder's record and the newest version, to learn who changed it.
3. The new version is the newest one plus this folder's changes, and a conflict publishes nothing.
4. A version is a manifest, a tree of names and hashes, under one root hash.
5. `share` hands the changed parts of the manifest to the mirrors.
6. It then has the grantors log the root, which is all that they learn of the version.
7. If another owner published meanwhile, I guess that `share` fails and must be repeated.
8. Nothing is uploaded: `serve` reads the files where they are, and full mirrors fetch them afterwards.
9. The grantors tell subscribed devices, so following capabilities move and pinned ones stay.
10. `share` writes the folder's record last, and `--wait` waits for the mirrors' copies.

### A read

1. The client asks a follower which peers serve the path, and caches the answer.
2. It prefers on-demand mirrors, then full ones, then the publisher, and keeps to a few.
3. It sends the capability's id, the path and a range of up to 1 MiB over TLS.
4. The peer learns from the leader, with its first refill, who holds the capability and which paths it covers.
5. The peer takes a unit, or the read waits for a refill.
6. The leader grants units through the log, or advances them from credit, within the window of 64.
7. A busy peer has a reserve, and renews its allowance by a check that writes nothing.
8. The peer checks the blocks and sends them with a proof, and the first byte spends the unit.
9. The client checks the proof against the root hash before it hands over a byte.
10. The device's cache saves the transfer of a block, but every read of it is paid for again.

## Where they were wrong

Publishing was checked against `publish.rs` and `announce.rs` in `crates/publisher`. The read was checked less closely: against the routes, the peer's `admit`, the refill's messages, the heads of a few other files, and the mount's page.

| Sentence | The truth | The manual |
|---|---|---|
| Publishing 6, wrong | The grantors also get the number and size of the files, the excludes, a filter of the touched paths, and traces of replaced files | The architecture names only the root. Left so |
| Publishing 7, wrong | The version names the one that it builds on. If it is overtaken, `share` makes it again, up to 64 times. Two owners who shared at once both succeeded | Said that several can publish at once, but not how. Added |
| Publishing 10, half wrong | The record is written twice: before the announcement, so that a kill hides no later change, and after it | Says only that a killed `share` is safe to repeat, which is enough for a user |
| Read 1, incomplete | The answer also brings the root hash. At a far site a mirror may fetch it for the reader, signed by a grantor | The root is added. [The detour](routes-through-a-neighbour.md) stays in the journal |
| Read 4, a right guess | The first refill's answer carries the holder, the paths and the root | Never said how a peer knows what a capability allows. Added |
| Read 10, half wrong | Each reader pays for a block of the device's cache, but a mount reads its own paid blocks again for free | Right, on the mount's page |

Nothing that was checked contradicted the other fourteen. The errors lay where the manual was silent, and none came from a false sentence in it.
