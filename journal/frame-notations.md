# Frame notations

`####`, steps, lists, negative frames, a bare `%04d` and `<UDIM>` all matched nothing, because a scope knew one form: `%04d@first-last`.

Giving `Frames` a step and a sign would have changed a stored type, and the comparisons that every replica replays. So each notation is turned into the ranges that
exist. A step is a range for each frame, which limits it to 4,096 frames. Negative frames are a range whose prefix ends in `-`, once for each of the two paddings that programs write.

That had two consequences:

- One missing frame of a step would have been a range that matches nothing. Now a sequence as a whole must match.
- A pattern with no range is also a legal file name, and reading `v#.txt` as a pattern would grant `v1.txt`. The command looks for that name first, and `Scope::parse` never takes it for a pattern.
