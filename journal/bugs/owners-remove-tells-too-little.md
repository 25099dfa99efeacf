# `owners --remove` left out a grant, a mirror and outstanding units

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed, and the causes

| It showed | Cause | Fix |
|---|---|---|
| An heir left a share by itself, and read on under a grant of the device that it had inherited from. The receipt did not name it | The report took it for a grant to itself, as `access` shows it. The ledger looked only at the first issuer | It ends, as the leaver's other grants to itself do |
| A repeat said 0 units outstanding, while a mirror that it had ended had 48 at a frozen source | A repeat visits only the roles that are left | The receipt counts the windows of the share's former mirrors |
| The full copy on a co-owner ended unnamed, and a peer that also mirrored on demand was said to stay a mirror | The report compared lists of `access`, which leave out owners and join both kinds | It compares the appointments of each kind |

## Test

`an_heir_that_stops_being_an_owner_loses_the_grants_to_itself_that_it_inherited` and `a_repeated_end_of_an_ownership_tells_what_its_mirrors_still_have` in `crates/ledger/tests/ledger/endings/roles.rs`. The random test's model has the first rule.
`the_end_of_an_ownership_names_each_full_copy_that_ends_with_it` in `tests/cli/receipts/endings.rs`.

## Cost

A peer of both kinds can be in both `mirrors_ended` and `mirrors_kept`.
