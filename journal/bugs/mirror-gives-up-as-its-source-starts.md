# A mirror gave up on a version just as its only source started

Area: mirrors. State: fixed.

## Found by

CI on a busy machine.

## How it showed

The test below waited two minutes in vain. It failed 3 more times in at most 34 plays under load.

## Cause

The source started after the mirror had its routes, and before it asked who was stopped. So it was in neither answer, and the mirror took "replaced, and no peer has kept it" for final. The guard for that race covered only the refusal "not here". This comes from the mirror's log in the three failures, and from the code.

## Fix

The guard covers both refusals.

## Test

`a_missed_version_is_copied_when_its_only_source_is_back` in `tests/cli/mirror_upkeep/earlier_versions.rs`. It meets the race only now and then.
