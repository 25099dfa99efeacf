# An old draft undoes a fix that release 0.6 fetched

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner's folder fetched another owner's fix under release 0.6. After the upgrade, a draft from a backup is put in its place, with its old date. `share` exits with 0, and replaces the fix.

docs/publishing.md says that once a folder has fetched another folder's edit, `share` refuses to replace it with a file that is dated before it. [old-files-undo-a-fix](old-files-undo-a-fix.md) is called fixed, and neither the changelog nor the known issues have this case. In release 0.6 too: yes.

## Cause

The check in `proposal/withdrawn.rs` needs `Standing::Fetched`, and every row of release 0.6 reads as `Standing::Sure`. One more `get --delete` after the upgrade ends it. 3 of 3.

## Earlier attempts

Only a folder's first `share` is mended: until a folder has been shared, every row of its record counts as fetched. That also covers a copy of a mirror's `newest` tree, which had the same bug with no upgrade. The rows are not rewritten, so the bug stays for a folder that has been shared, before the upgrade or since. No row of such a folder says whether a fetch or a `share` wrote it.

| A row also counts as fetched if | What was seen, in one run each |
|---|---|
| Another device has published the newest version | It also mended a folder that release 0.6 had shared. But it refused an owner's draft of its own file once another owner had published any other file, with no upgrade too. Taken back |
| The folder has no last version, and its origin is recorded | It refused a sole owner's own draft in a folder that had lost its record. Taken back |
| The folder has no last version, and no row stands in for a lost record | Taken |

Run `get --delete` once in each owner's copy after the upgrade.

## Fix

The first `share` on a record of release 0.6 rewrites its files' rows as fetched, in all of the record, if another device has published the share. A row keeps its standing if this device published the version that it names. Without that exception `get --replace` of an earlier version would overwrite the folder's own work, which only unfetched rows guard against. A record that was never shared is rewritten whole, which replaces the special case above.

An owner's own older draft needs `--allow-revert` once, if the group has forgotten who published that file. A record that release 0.7 has since shared [was mended later](draft-undoes-a-fix-after-two-upgrades.md).

## Test

The test in `crates/content/src/library/sharing/proposal/old_fetches.rs`, and `a_draft_does_not_replace_a_fix_in_the_first_share_of_a_copy_of_a_mirrors_tree`. The bug's script, with release 0.6, showed on release 0.7 and passed after the fix.
