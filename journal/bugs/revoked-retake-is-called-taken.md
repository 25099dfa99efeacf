# A revoked writer was told that its own file's name was taken

Area: writes. State: fixed.

## Found by

The fault audit's `write_refusals_are_true`, with seed 9204, `--sites bbr` and `--only site`.

## How it showed

A `put` that replaced the job's own frames was revoked before its commit. It exited with 2 and advised another name, where it should exit with 4. Nothing was published.

## Cause

The receiver's sweep forgets which files were a revoked capability's own. The commit then found another's file there. The answer cost no unit, as the writer had just paid for one, so nothing met the revocation.

## Fix

Before the receiver refuses a commit as bad input, it asks the group whether the capability is revoked. A file that is only being added can still get the wrong words, if the sweep learns of the revocation before the receiver's own units do. That comes from reading the code.

## Test

`writes::hostile::a_retake_that_is_revoked_before_its_commit_is_told_so_and_not_that_its_name_is_taken`.
