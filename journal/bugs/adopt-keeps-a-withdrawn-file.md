# `get --adopt` kept a withdrawn file in a moved copy

Area: get. State: fixed.

An independent tester who played a studio found it. A copy was renamed, and a frame was withdrawn. After one `ls`, `get --delete --adopt` left that frame unnamed, and exited with 0.

A moved copy was recognised only by cached listings, which a newer listing overwrites. Now adopting also goes by this home's records of the share's other copies. They are read only then, so that a small download does not inherit the marks of a large one.
A withdrawn file that this home has neither fetched nor listed still looks like the user's own, and stays.

Test: `a_moved_copy_is_adopted_though_a_newer_version_was_listed_since`.
