# Owners, and what a removal ends

## The problem

`remove contractor --wait` revoked what the contractor *held*. The shares that it *owned* kept their grants
and mirrors, and only their owner could touch them, so the access was live and nobody could manage it. The same
rule meant that losing a storage server's key ended new grants for its shares. Nothing here was timed: each
choice was made by argument, and the failures below were found by tests.

## One field had three jobs

`Share.owner` said who may grant, who serves the folder in place and pays the quotas, and, on each mirror, whose
copy this is. With several owners those come apart.

| Job | Now | Why |
|---|---|---|
| Rights | `owners`, up to 64 | |
| Serving in place, and quotas | `publisher`, the owner that published last | See below |
| Telling two shares of one name apart after a restore | `creator`, a name that never changes | A mirror sets its copy aside when this differs. With the first owner here, every transfer would have cost each mirror a new copy |

**Who may publish.** Allowing only the first publisher leaves a share frozen for good once its server is lost. So
any owner may. The last publisher then becomes an ordinary mirror if it is still an owner. If it is not, it is
dismissed, because a mirror may fetch every later version.

**Who pays.**

| Option | Why not |
|---|---|
| Every owner, or the first | An owner needs nobody's consent to add another. It could make 10,000 shares, hand them to a victim, and start again. An administrator would also inherit a full quota with each hostile device that it removed |
| The creator, for ever | A device that left a share long ago would pay for all that others do with it |
| **The publisher** | The charge moves only by the payer's own act, and is checked then. A removed publisher's quota stays as a closed account |

What is left: the other owners can use up the quota of a publisher that is no longer an owner, until one of them publishes.

## The receipt

Capabilities were indexed by holder and by parent, so finding a share's meant reading every record. The shares now index
their root capabilities. `--wait` polls, and by then the heir may have granted and revoked more. So a removed device
remembers which of the closed grants still had units out, and its receipt counts exactly those and what it held.

A name can be invited again. The removed device is renamed `NAME.removed-N` at that moment, so the audit trail never
shows two devices as one, and `remove --destroyed` can still reach the old one. The invitation is refused while the
old receipt is not zero, or a running `--wait` would start asking about the newcomer and report a false zero.

## Old homes

A stored ledger may have a removed device that still owns shares. Handing those to an administrator with their grants
intact would lose nothing, but it keeps access that an administrator had asked to end and was told had ended. So the
conversion finishes the removal as today's `remove` would, with audit rows. It also revokes what narrowed mirrors had kept.

## Restoring

A backup may predate `owners --remove`. An untrusted owner that is not the publisher could grant itself files that it never had,
so it loses the share. The publisher keeps it, as before. A share can thus be left with no owner, and an administrator adds one.

## Connections

| Option | Why not |
|---|---|
| Peers ask every few seconds | 30,000 peers would keep the grantors busy asking about nothing |
| Push the key | A push can be lost, and a peer that restarts forgets it |
| A peer sends the keys of its connections and asks which are removed | A busy peer changes grantor every 8 to 16 s, and would send them all each time |
| **Push only that there is news; the peer fetches the list from where it left off** | It also fetches after every reconnection. Usually the answer is empty |

A removed device's `serve` ran on because a grantor pushes only to runs that have sent it a batch, and an idle peer had sent
none. Every run now sends one, empty if need be, on each new connection.

## Wrong guesses

- Closing the connections made a removed device's gateway answer 503 where it had answered 403: the peer had been the one to say
  "revoked". The client now takes the group's `Removed` as a revocation, which also makes a mount drop its cache.
- A replacement server that shares the same files does not get the same root, since a root depends on its library's key. Capabilities for
  the old version need the old mirrors.
- An heir has no catalog, so `grant --path` and `--passes` failed for it. It now lists the share under a capability that it grants
  itself and revokes.
