# One rule says which units may yet return to a count

## The problem

Testers found five ways in which a count was called too small while its units lay on peers. Three places each had their own idea of what may come back: the verdict on a read, the wait of a command, and the list of commands that wait. None knew of a revoked child's units, which are booked as delegated until they return.

## The rule

`ledger/src/units/returning.rs` names the leaves whose unspent units go to a count: those from which every step up to it is pooled or revoked. A count with any such unit is not used up. A read parks on it, and a command that lacks no more than those waits. `set_aside_by` says what any command takes, and from which count.

| Option | Verdict |
|---|---|
| Store the sum in each count | Not built. A stored record cannot gain a field, and a table beside it would be one more sum to keep right on every refill |
| Search when the count is dry and has revoked units out | Chosen. Any other count answers from its own figures |

The search costs what a receipt does. It was not timed.

## A delegation that takes several entries

Its units are taken only in its last entry. Until then the count gives no spare unit and no reserve, unless it has twice the promised units and a reserve more. So a rich dispatcher's readers notice nothing.

Setting the units aside in the first entry was not built: a revocation, a renewal and a debt would each have needed a case for them. Reads that are really served meanwhile can still leave too few. The delegation is then undone and refused, truly.

## A debt on a stopped line

A count that owed a leaver's units paid with any later top-up while stopped reserves were out, because those reserves are in no receipt. If the peer was dead, the top-up was lost.

A stopped line gets no more units, so all that it gives back is old. The count now pays with exactly those, and with new units only as far as the owed ones were served. A forfeit writes off no more of the debt than the other stopped lines could not pay.

That was also [the first guess](reserves-in-the-ledger.md) when reserves were built, and it failed then with two debts: served units on a stopped line counted as ones that may come back. So a second debt beside stopped lines is still paid with all that is free, even an innocent top-up.

The model of reserves holds with these three rules, and finds a leak if any one is left out.
