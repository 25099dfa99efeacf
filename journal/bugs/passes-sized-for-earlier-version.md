# `grant --passes` measured one version and granted the next

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Beside a `share`, `--passes 1` gave 468 reads for a version that takes 555, and `get` exited 5.

## Cause

The measuring and the grant each took the newest version.

## Fix

The grant names the version that was measured. If no peer holds that any more, the newer one is measured.

That first repeated the grant after any "unavailable", and an independent tester of the fix got two capabilities from one command whose answer was lost. So did the second try for a share that is held in parts. A grant that was sent is now repeated only after the ledger's own word that no peer holds it.

A publisher could outrun two measurings, and then got the old behaviour, with a note. At first the grant was refused after eight, and that tester saw six of six refused beside steady publications with no mirror.

We thought that a mend needed the ledger to grant a version that no peer holds. It does not. Each measuring listed the whole share again. Now the second one lists under a capability that follows, so each later one lists only the folders that changed, and catches up. For that, `GrantLookup` takes the marker of a following capability, from an owner and from format 8 on. After 64 more misses the note remains.

The first build of that gave up when it had tried one version twice. Its test then got the note in 1 run of 6, at a load of about 300 on 32 cores. By reading, the refusal can come before the news of the next version, so it now waits for that news. That cause was not traced.

## Test

`a_grant_of_passes_is_for_the_version_that_was_measured_though_another_is_published_meanwhile` in `tests/cli/owners.rs`, the test in `src/commands/issue.rs`, and `test_a_pass_fits_its_version_though_the_share_grows_faster_than_it_is_listed` in `python/tests/test_passes.py`.

## Cost

One more question. Up to three full listings. A grant with `--reads` still checks its paths in the version that was the newest a moment earlier.
