# Why vouchers went

[Vouchers](units-follow-the-reader.md) let a holder carry spare units from one peer to the next, sealed with a key that
all the leaf's seats shared. Any seat could therefore write a voucher for units that it never had, and honest peers
honoured it. [A trial](second-audit.md) served 1,536 reads from a count of 1,000, of which the ledger booked 576.

The design had trusted serving peers with each other's units. But a serving peer may be any contractor's laptop, and can
be trusted only with bytes that it already has.

| Option | Verdict |
|---|---|
| Cap what a seat honours, and bar a tree once a forgery shows | Built earlier. Rings that already stand still served all 1,536 |
| Sign vouchers with device keys | Names the forger afterwards. It can still sign the same units over to several peers, which serve before they hear |
| Confirm each voucher with the ledger | That is a refill |
| Seats only for trusted peers | An option whose wrong setting breaks a promise, and all the code stays |
| **Delete them** | Chosen |

What that costs, on 22 machines at 22,000 reads a second, one run each, in ms:

| Sync | Read p50 with, without | Read p99 with, without |
|---|---|---|
| The machines' own, 0.3 ms | 2.6, 3.1 | 11.3, 12.8 |
| 2 ms more | 2.8, 13.1 | 24.6, 28.2 |

Vouchers hid the refill from the median and hardly moved the tail. No shipped command used them, so users lose nothing.

In return a leaf's window is again exactly the sum of its lines, so a receipt names the peers that really hold units. A
report can settle only what its own line was granted. The test `liars` gives one peer any totals at all, and checks that
an honest peer's units never move.

The wrong guess was that the promises were safe because the ledger's window stayed exact. It did, but honest peers no
longer needed the ledger's word to serve.
