# A large new folder is added to a share by a slip of `--name`

Area: publishing. State: open.

## Found by

What [the fix for another client's folder](advice-exposes-another-clients-folder.md) left.

## How it showed

A folder that was never shared, and has at least half as much as a share, is shared under that share's name. `share` exits with 0, and the share's readers get its files. Release 0.7 does the same.

## Cause

A second owner's first folder looks the same, and the manual lets it add files with no option.

## Earlier attempts

None was built. The sound rule is to refuse any new folder that has none of the share's paths, whatever its size. That breaks programs that follow release 0.7's manual, so it needs an upgrade step.

## Test

`scripts/known-bugs/writes/wrong-name-adds-a-new-folder.py` is expected to fail.
