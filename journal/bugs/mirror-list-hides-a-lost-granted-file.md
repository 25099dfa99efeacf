# `mirror list` gave no reason for a damaged granted version

Area: mirrors. State: fixed.

An independent tester of the operator's tools found it. The only mirror had lost a file of a granted, earlier version. `mirror verify` exited with 6, but the list said `complete` with no reason.

The list went only by the report on the newest version. Now it asks the same question as `mirror verify`.

Test: `the_list_gives_a_reason_while_a_granted_version_lacks_a_file`.
