# A delivered file is refused for a moment when another owner publishes

Area: mirrors. State: fixed.

## Found by

`writes::turns::a_version_that_comes_between_a_commit_and_its_names_keeps_those_files_served`, which failed now and then. It failed once on a busy machine, was put down as untraced, and then failed a run of CI.

## How it showed

`cat` of a confirmed file exited 6, and worked two seconds later. Eight copies of the test on two cores failed 3 times in 64, and 17 times with debug logs on.

## Cause

The receiver had noted the file under its hidden name, and had since renamed it. Reads follow that rename. But the receiver's own mirror then looked for the other owner's version, found the hidden name gone, and stopped serving that copy. The test passed only when its read came before that look.

Two guesses were wrong. The first was that a late attempt at an older version had moved the library's newest version back. Printing which of the test's four reads failed ruled that out. The second was that the mirror gave up on the copy just before it looked in an adopted folder. That gap is real, but closing it left 21 failures in 128: a publisher's folder is not adopted. The kept home of a failed run showed the hidden name in the inventory twice, the second time distrusted.

## Fix

A mirror that looks for a file under a hidden name follows the rename, as reads do. And it gives up on a copy only after it has looked in the last place. Each has a story of the mirror's disk, with no race.
