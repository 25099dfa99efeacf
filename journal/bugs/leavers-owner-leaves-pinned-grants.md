# The pinned grants of an owner that ended with a leaver stayed

Area: access. State: fixed.

## Found by

[The design of chains of roles](../chains-of-roles.md), which left it.

## How it showed

A contractor made its second device an owner, and that one granted the share to a third. After `remove`, the third read on. The receipt named the grant. The second device's top-ups of pinned grants stayed too.

## Cause

Such a role ended by the rule of `owners --remove`, which spares pinned grants.

## Fix

A role that ends with a leaver now ends all its holder's grants and top-ups of that share, as the leaver's own do. That includes an owner that had resigned, or resigning would dodge the rule. Entries of format 7 keep their results.

The ledger indexes pinned grants by issuer and share, so a removal hands them to a sweep as one set. Filtering the issuer's grants at the removal would take one entry for up to millions of them.

## Test

`an_owner_that_ends_with_a_leaver_leaves_no_grant_or_top_up_even_if_it_resigned_first` in the ledger's `endings/roles.rs`, and both models of the random histories there.

## Cost

Removing a founder without `--transfer-to` now stops the jobs of all the owners that it brought in. Each pinned grant takes one more entry of an index, which the upgrade builds. Neither was timed.
