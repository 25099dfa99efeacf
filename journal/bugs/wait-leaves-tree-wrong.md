# A wait for a whole share left a hole in the mirror's tree

Area: mirrors. State: fixed.

It was seen in [a trial of the store](../trying-the-store.md) and left, until a tester of the known bugs gave it a script. A file that had gone from `newest` stayed gone, though `share --wait` exited with 0.

A request to check the copy that came with a new version dropped what the mirror knew of its objects, but not what it knew of its tree. Now it drops both. So such a wait also looks at each name in the tree.

Test: `a_wait_for_the_whole_share_mends_the_mirrors_tree`.
