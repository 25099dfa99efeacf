# A sole voter with no proof waits

## The problem

[An old copy of a group's only grantor](bugs/old-sole-voter-undoes-a-revocation.md) led a second group, and undid a revocation. It was the only known way to break the first promise.

Recovery is safe because every commit leaves a trace on another member, and a grantor with no proof waits for them all. A sole voter commits alone. Its old disk is, byte for byte, the disk of a grantor that has only rebooted. So any rule that lets the one start by itself lets the other start too.

The model of recovery had never had fewer than two voters. It now starts from one, and grows to three.

## Options

| Option | Result |
|---|---|
| Adopt the log, as up to release 0.7 | The model loses an entry in 6 steps |
| Wait only if nobody else answers | This was the plan. The model loses an entry in 6 steps, as an honest learner that lags answers, and proves nothing. It stays as a planted bug |
| Wait whenever the newest log has one voter | Chosen. It holds in 177,787 states with an old disk |
| Refuse the removal that leaves one member | Not built. Old copies may exist already |
| Stop once a later member introduces itself | Not built. The hole stays open until they meet |

`grantor init` takes only 3 or 5, so only removals lead to a group of one, and `grantor remove` now says what that costs.

## Who may release it

`--vouch` needs a restart. The founder's `grantor add` needs none, and is what an operator already runs for a grantor that knows no running member. It counts as a word only if the founder knows no other member. Otherwise it names the members, and the grantor copies their log.

We first thought of that word as enough by itself. It is not, for the same reason as with `--vouch`: a home that was left behind in a move still has its witness, and starts trusted. The model loses an entry in 4 steps that way. So the word needs the last witness to be gone. With that it holds in 1.3 M states with a reboot, and 19.4 M with a move. The second search took seven minutes on a busy machine, so CI runs smaller ones.

Release 0.7 let a moved sole voter recover unasked, so such a home may lie about with a living witness. A sole voter therefore believes no witness of 0.7. Larger groups still do, as their starts show which home is the newest.

The founder also sends the latest position that it has seen. A folder that ends before it is refused. That promises nothing, as the founder may have been off, but it catches the likeliest slip.

## What it costs

A group of one stops at each reboot until a person comes. `grantor add` took 18 s there, because it first waits to hear whether a majority knows of other members.

Two tests made a rival group from an old copy. They now need a false `--vouch` to do so. The stored groups of one in `tests/formats` are vouched for too.
