# A grant is named before it exists

The file is now deleted [after the ids are printed](bugs/killed-loan-stays-live.md), not before.

## The problem

A `delegate` that loses the majority may still commit, and [its id comes only with the answer](bugs/refused-loan-stays-live.md). So nobody could revoke it.

## The options

| Option | Against it |
|---|---|
| Repeat the request later to learn the id, and revoke that | It makes the loan in order to end it, and the lender must keep the whole command |
| Let the sender choose the capability's id | Ids name slots, and are never reused |
| Revoke by the remembered result | About 130,000 later commands push it out, and the lender's next command may come the next day |
| **Keep the request's nonce with each capability, and revoke by that** | Chosen |

## The rule

The sender picks the nonce, and stores it as an empty locked file in `HOME/requests`. It deletes the file, durably, before it hands over the ids. A file that nobody has locked belongs to a sender that failed or died, so no timer is needed.
`RevokeRequest` revokes what the nonce issued. If the request has no result yet it stores a refusal as its result, so a late copy gets that. Once that result is forgotten, the copy's [floor](request-dedup.md) is too old.

A grant or delegation clears such files first, as it may need their units. Other commands do so beside their own work, so a group that is down does not double their wait.
A home that cannot be written still lends, since containers often mount it read-only. The error's name is then all there is.

## Cost

One run each, on a machine with a load of about 400, with and without the change:

| | Without | With |
|---|---|---|
| A leader's memory with 1,000,000 capabilities, each from a request of its own (`large-ledger`) | 899 MiB | 1,021 MiB |
| Processor time to issue those, in the two cases that were run | 23.9 s and 24.4 s | 26.7 s and 27.0 s |
| A whole `countdown delegate`, median of 100, taken in turns | 72 ms | 81 ms |

The memory could be saved for capabilities whose answers arrived, if senders said so with a later command. That was not built.

## A test that did not work

The first test paused the followers until a real delegation outlived its command. One of its two uses failed after eleven pauses, probably because the leader gives way before the command is logged.
The tests now deliver the stored request themselves, before and after its revocation. Another checks that the stored name is the one that the grantors know.
