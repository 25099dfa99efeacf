# The receipts of `remove` and `owners --remove` left things out

Area: access. State: fixed.

## Found by

Independent testers of the core, and of owners and mirrors.

## How it showed

Earlier versions became unreadable with a dismissed mirror, and nothing said so. `remove` named neither the pinned grants of an owner whose role it ended, nor the grantors and relays. It said that a mirror's role had ended when only its on-demand appointment had.

## Cause

Only 16 granted versions were judged, and a mirror of one folder counted as having them. The rest was never asked for.

## Fix

Every earlier version of the mirror is looked for on mirrors that hold as much. `owners --remove` compares the kept versions before and after. `remove` lists those grants, and tells the two kinds of mirror apart. Nothing records who added a grantor, so the removal of an administrator names all grantors and relays.

## Test

`a_removal_names_an_earlier_version_that_no_other_mirror_has_all_of` in `crates/ledger/tests/ledger/endings/roles.rs`. `remove_names_the_top_ups_that_it_ends_and_leaves_no_grant_of_an_owner_that_it_made` and `removing_an_administrator_names_the_grantors_that_stay` in `tests/cli/receipts/endings.rs`.

## Cost

`remove` asks a few more questions after the removal is durable.
