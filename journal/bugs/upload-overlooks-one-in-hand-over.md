# An upload is admitted on units that another is about to spend

Area: people. State: open.

## Found by

An independent review of the design, on release 0.8.

## How it shows

A link has units for one of two uploads. The second visitor begins just as the first upload is handed over. The portal accepts the second, takes all its bytes, and only then says that the link is used up. docs/portal.md says that such an upload is refused before it is sent. A pause of the receiver widens the moment.

## Cause

From reading release 0.8. `Uploads::begin` in `crates/portal/src/uploads/mod.rs` reads the link's count before it takes the lock in `Store::add`. That skips an upload that is being delivered, as if its units were already spent.

## Fix

None has been tried yet. The rule that a fix must keep:

> An upload's price is set aside from its admission until its fate is known, under the lock that reads the count.

## Test

`scripts/known-bugs/portal/upload-overlooks-one-in-hand-over.py` is expected to fail. It depends on timing, so a pass does not fail CI.
