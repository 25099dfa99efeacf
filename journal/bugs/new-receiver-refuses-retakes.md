# New receiver refuses retakes

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

Another owner takes over the receiving. A writer's retake of its own file exits 2.

## Cause

`Notes::written_by`: only the first receiver's log knows. This comes from reading the code.

## Fix

When a name is taken, the receiver reads the other devices' logs in its folder, and asks the share's other owners what that writer delivered to them. It does so once for each connection and folder. Their word counts only for a file that still has those bytes and that time.

If the earlier receiver is off, and the new folder lacks its log, the retake is still refused. To mend that, each file's writer would have to be in the versions, which changes their format and tells readers who wrote what. A receipt that the writer keeps would not reach the other nodes of its team.

It costs a wait of some seconds before a name is called taken, while another owner's peer does not answer.

## Test

`tests/cli/writes/mod.rs`, `a_writer_keeps_its_files_and_gains_no_others_when_another_owner_takes_over_the_receiving`, and `only_an_owner_is_told_which_files_a_writer_has_delivered` in `hostile.rs`.
