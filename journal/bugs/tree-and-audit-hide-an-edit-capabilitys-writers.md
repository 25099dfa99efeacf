# `tree` and `audit` of an edit capability leave out its writers

Area: access. State: open.

## Found by

An independent tester of the core, on release 0.8.

## How it shows

`tree` and `audit` of an edit capability leave out all that writes. An artist has an edit capability, and passes some of its writes to a render node, which delivers a file. The owner runs `tree` and `audit` on the one id that `grant --edit` printed. Neither names the render node. `tree` gives a worst leak of 64, though a revocation ends three leaves, and `audit` says that nothing was served.

## Cause

From reading release 0.8. `Ledger::tree` (`crates/ledger/src/views/cap_views.rs`) and `audit_page` (`views/trail_query.rs`) do not follow `other_half`.

## Fix

None has been tried yet. The rule that a fix must keep:

> One function says which records make up a capability, and every command and view asks it.

## Test

`scripts/known-bugs/access/tree-and-audit-hide-an-edit-capabilitys-writers.py` is expected to fail.
