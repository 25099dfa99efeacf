# `run` needs proof that a job ended by itself

## The problem

`run` went by the command's exit code, by whichever mount had the folder's path, and by one look at `/proc`. Each of those can say "clean" of a job that was not. Independent testers had it deliver 4 frames of 20, another share's plate, and half a file, all with exit 0.

## The rule

`run_and_deliver` is the one place that decides. It delivers only with each of these proofs.

| Claim | Proof |
|---|---|
| Nobody asked the job to stop | The signal handler itself notes a stop. The thread that passes signals on is too late, as a child that got the same signal can end first |
| It read the input that it was given | The folder still has this mount's device number. The refusals are read in the process, and not through the path |
| No process of it is left | One pass over the children found none, not even one that had ended |
| What it expects is there | Every link under an expected path leads to something that is granted |

## Choices

The kernel gives a freed device number to the next mount, so comparing numbers alone would take the second mount for the first. `run` keeps its mount's top folder open, which keeps the number in use.

A tester suggested asking `wait` whether any child is left. That would always say yes: the mount's unmounter is a child, and so is a `tee` that the caller's shell started. So `/proc` stays the source. A child stays listed until `run` reaps it, so a list with no orphan proves that none has a descendant. Where `/proc` is an outer namespace's, `NSpid` translates the ids.

A job may kill its own daemon as it ends, as `xvfb-run` does. So a leftover process that dies of a signal fails the job only if an output file was open for writing at the look before. One that is killed between two files is not noticed.

`run` dies of the signal only for SIGINT, which is the one that shells look at. For the others it keeps the documented exit code.

## Cost

A command that is meant to be ended by SIGTERM, and then exits with 0, now gives 143. Its output is kept for `countdown put`. `--expect` lists the whole tree of an expected folder, and not only its parent.
