# A mirror that completed one version refused the next

Area: mirrors. State: fixed.

An independent tester who played a studio found it. `share` exited with 6 and "No such file or directory", once in 65 tries on a healthy mirror.

Whoever takes a share's lock removes the drafts that it finds, as those of a killed writer. The note of the last completed version was drafted without that lock. Now it takes the lock, as the other writers in that folder do.

Test: `a_mirror_completes_versions_while_it_takes_offers`.
