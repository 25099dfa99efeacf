# An edit in an adopted folder destroyed another file

Area: mirrors. State: fixed.

An independent tester of publishing found it. A job published `final/cut.mov`, which had the bytes of `wip/cut.mov` in a mirror's adopted folder. `--wait` exited with 0, and the mirror stored nothing. An edit of `wip/cut.mov` then destroyed the only copy.

The inventory has one copy for each hash, and let an adopted file stand for every path with its hash. Now a path of the newest version gets an object unless the adopted folder has its bytes at that very path, and no wait is confirmed before. See [the rule for waits](../what-a-wait-confirms.md).

Test: `an_adopted_file_confirms_only_its_own_path`.
