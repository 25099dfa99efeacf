# Adopting a colleague's copy advised the same command again

Area: get. State: fixed.

An independent tester who played a studio found it. `get --delete --adopt` left a withdrawn frame, and advised `--delete --adopt`. It dropped a new executable bit in silence.

`get` deletes no other user's file unless the kernel says that nobody is writing it, and only a file's owner may set its mode. Both still hold. Now both kinds of file are named, with that reason.

Test: `adopting_names_what_it_cannot_change_in_another_users_files`.
