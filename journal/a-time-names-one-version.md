# A time names one version, or is refused

## The problem

Times choose what `prune` deletes and what `revert` undoes. Testers found [four ways to type one that is misread](bugs/mistyped-times-are-obeyed.md), and [two in which the dates mislead](bugs/wrong-dates-name-the-wrong-version.md). All ended with exit 0.

## The rules

All are in `src/commands/typed_time.rs`. They use only questions that release 0.8 answers.

| Rule | The other option, and why not |
|---|---|
| Only `prune` refuses a bare `m` | Refusing it everywhere breaks `audit --since 30m`, which nobody means as months. Reading it as months in `prune` alone gives one letter two meanings |
| A date with whole seconds stands for all of that second, and is refused if several versions came in it | Printing milliseconds in `log` mends no time that was already noted down. `prune` takes the start of the second, which keeps more |
| A time is in the future only if both the device's clock and the newest version's date say so | By the device alone, a slow clock refuses a time that `log` has just printed |
| `revert`, `tag` and `grant` refuse if a later version has an earlier date, or the next one was taken up after a restore | Choosing the last version with an early date trusts a clock that was behind. The group's choice errs early, which `prune` needs, so it stays |
| `prune` counts an age only if the audit trail shows that the group's clock has come within a twentieth of that age of the device's | Counting from the newest version, as restic does, never frees the last week of a finished show |

No answer of the group has its present time. So if the share's trail has no recent record, `prune` first asks for a prune that keeps everything, and reads the date of that. This costs a quiet share a second `pruned` record.

## What is left

- After a version is dated in the future, `prune --keep-within` keeps all from the one before it until that date has passed. `--keep` still frees them.
- `revert` to an age, on a device whose clock is ahead, goes back too little. It says which version it chose.
- `diff` checks no dates, as holders cannot read them all. It changes nothing, and says which versions it chose.
