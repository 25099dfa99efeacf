# A prune emptied the store of a mirror that had published

Area: pruning. State: fixed.

An independent tester of the operator's tools found it. The only mirror shared a working copy, and pruned. That deleted its objects of the newest version, with a frame that `--wait` had confirmed there. The next save over that frame destroyed its last copy.

On a publisher, a prune left out every file that was still in the folder it had been shared from. Such a file may be edited at any time. The exception is deleted: an object stays while a remaining version names it. So a mirror that takes a share over keeps its store until those versions go.

Test: `prune_leaves_a_mirror_that_has_published_its_copy_of_a_file_in_its_working_folder`.
