# Refused links use up a link's passes

Area: people. State: open.

## Found by

The test of [an earlier fix](wget-uses-up-link-on-linked-folders.md), which was given a larger count. A second reading of that test asked for the script.

## How it showed

Six folders have symbolic links to each other, beside two ordinary links. One run of the guide's wget gets the files, but spends all 154 units of three passes. Without the links between the six it spends 54.

## Cause

Each link that wget is refused costs several units, which `--passes` does not count.

## Test

`scripts/known-bugs/assorted/refused-links-use-up-passes.py` is an expected failure.
