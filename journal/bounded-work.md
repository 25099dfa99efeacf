# A bound on the work of every request

## The problem

Each limit bounded one list: holders, items of a scope, records of a slice. Work is a product of those, and four requests within the limits kept every leader busy for minutes.
The leader applies a command on the thread that keeps the group together, so one long entry is an outage.

## Options

| Option | Why not, or why |
|---|---|
| A timer on each entry | Replicas would disagree |
| Smaller limits | Refuses ordinary scopes, and products of small numbers are still large |
| Only better searches | Needed, since old entries must replay. But a name can begin like thousands of sequences, so hostile scopes still multiply |
| The leader tries each comparison before it logs | Keeps the counts out of the format. But it compares twice, repeats each command's logic, and cannot help a slice, which meets a later state |
| **Count steps, with one allowance for the entry** | Chosen, with the searches |

## The choice

An `Effort` counts a step for each comparison of two texts, and one more for each 128 bytes. It is looked at between items. Entries of earlier formats get an unlimited one, and so keep their results.
Past the allowance, a command that gives access is refused by name, and one that ends access takes the answer that ends more. The counts are now part of the format.

In the development build on a busy machine, the largest ordinary delegations took 57,000 to 610,000 steps and 2 to 9 ms. A whole allowance of 4,194,304 took up to 85 ms, with one exception below.

## What bounds each request

| Request | Bound |
|---|---|
| Any command | 4 MiB to decode. Each scope in it is sorted once, off the leader's thread |
| `Invite`, `InviteRelay`, `Join`, `StartRelay`, `SetLimits`, `TopUp`, `AddLeaves`, `VerifyCopy`, `ReportWatch` | A few searches, 32 ancestors or 64 owners. A top-up may recall the busy leaves of its parent |
| `Grant`, `GrantVersion`, `GrantCopy`, `Delegate`, `DelegatePinned` | One allowance, 20,000 names, and 512 records in an entry |
| `GrantFetches` | Two scopes, 512 records, and the mirror's records for the share |
| `Appoint`, `AppointOnDemand` | Two allowances, two scopes in the index, and the mirror's records for the share |
| `Revoke`, `RevokeGrants`, `Renew`, `RenewAlone` | 2,048 records in an entry, the busy leaves, and one allowance for the receipt |
| `Dismiss`, `SetConsent`, `RevokeHolder`, `RemoveDevice`, `Unshare`, `ChangeOwners` | The same, and one audit row for each appointment or share that ends |
| `Publish`, `PublishOn`, `Prune`, `CheckCopies`, `ReportCopy` | The share's mirrors and kept versions |
| `StartRun`, `EndRun` | 256 runs, their open lines, and 16,777,216 steps for each that owes claims |
| A batch | 4,096 lines. One allowance for advances, and 8,192 steps for each claim |
| A new epoch | The leaves with credit, and 16,777,216 steps |
| `Routes`, `StoppedPeers` | 4,194,304 steps for each of up to six searches. Routes are worked out from a copy |
| `Access`, `OutstandingIn`, `Spelling`, `TopUps`, `Usage` | From a copy of the ledger: 16,777,216 records and steps in a page, and twice that for one scope, the mirrors or a receipt. `Usage` reads every record |
| `Holdings`, `Tree`, `ReachOver`, `Resolve`, `Audit`, `Appointees`, `Meters`, `Devices` | A page, and up to 20,000 records looked at |
| `Capability`, `OutstandingFor` | The busy leaves, and one allowance |
| `Versions`, `KeptVersions`, `Unheld`, `NamedRoots` | A page, times the share's mirrors or 1,024 followed versions |
| The other queries | A page, or one record |
| A read at a peer | 1 MiB, and one search of the scope |
| A listing | 1 MiB, and one search of the scope for each name of the folder, on a thread that may block |
| A manifest's piece | 1 MiB |
| `Announce`, `Release`, `Cancel`, `Ping`, `Nudge` | One leaf, or 1,024 reads in flight |

## Wrong guesses

- Counted steps hid a slow case. One pair of scopes took 480 ms for its allowance. I blamed parsing the same digits again, and mending that changed little. That pair compares empty prefixes and suffixes,
  which are known to send `memcmp` down a slow path, so those now skip it.
- Whom a leader's credit waits for was a product too: leaves, enrolled peers and their paths, in the entry that begins an epoch. It now has an allowance, and past it the credit waits for every enrolled peer.
  The cost is that a job of some hundreds of paths may wait for, or forfeit credit to, a peer that has none of them.

## Not done

A share [closes in slices](bugs/closing-shares-is-one-entry.md), but ending one peer's appointments is one entry. With 10,000 shares, the most that a member can publish, `mirror deny` took 134 ms in the development build. [Ending an ownership](bugs/owners-remove-is-quadratic.md) is one entry too.
Revoking 256 MiB of distinct scopes may hash and free that much history in one entry, which was not measured. A peer may ask for the terms of 4,096 leaves in one batch, and so for 2 GiB of notices.
A flood of requests that are each within their bound slows the group, and [devices take turns](bugs/flooder-cannot-be-removed.md).
