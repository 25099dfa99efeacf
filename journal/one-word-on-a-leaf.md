# One place says whether a leaf is live

## The problem

A peer says "revoked" of a leaf that has ended, and also of one that was renewed. Five places decided what that meant: the block cache, the routes, the cache of listings, the feed of versions and the portal.
Testers found some [going on after a revocation](bugs/cache-outlives-own-leaf.md), and others [dead for good after a renewal](bugs/renewal-kills-members-tools.md).

## The rule

`LeafStatus`, in `client/src/status.rs`, holds the one answer for a capability or a link.

| State | Entered by | Caches and replies |
|---|---|---|
| Live | The start, or the group's answer to a question that came after the doubt | Are served |
| In doubt | Any peer's "revoked", unless that leaf is known to be replaced | Wait for the group, and are unavailable if it is silent. A device's own capability has no successor, so it is refused at once |
| Ended | A grantor that has caught up | Are refused for good |

The question is the new `Query::OwnLeaf`, or `Query::Link`. Either gives the leaf in use, so one answer tells a renewal from a revocation. Routes could not, because a grantor that lags answers them.
While the group is silent, a cache asks a peer for a listing by a fingerprint that none has. That was already free, so peers did not change.

## Options

- **A peer's word is final for a device's own capability.** It was so. One wrong peer then ends a mount for good.
- **Caches go on while a member's leaf is in doubt.** A renewal would cost no wait, but a revoked member that has lost the grantors would read on.
- **An ended leaf can come back,** as when a team admits a member again. A following capability's subscription has stopped by then, so it would serve an old version. Python starts a new gateway instead. A mount, or a `Client` of the library, must be started again.

These were rejected by argument.

## What it costs

- A member or a link that meets a renewal needs a majority of the grantors before it serves even cached bytes.
- A cache that reaches no grantor sends a peer about one request a second, which keeps a unit there.
- A portal asks about each link once a second while that has a connection open.
- A revocation spares an image that ffmpeg has begun to take for one second, since it would decode a part of one.
