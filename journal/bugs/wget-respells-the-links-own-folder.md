# wget saves the link's own folder under another Unicode spelling

Area: people. State: open.

**Found by** the fixer of [the same fault in other folders](wget-misses-or-respells-names.md).

**How it shows.** `link --path café`, where the accent is a separate character. The guide's wget saves that folder under the composed spelling, and exits with 0. Its files are right.

**Cause.** The link's URL shows that folder at once, and a capability's paths are canonical.

**Fix.** None yet. The listing's proof has the spelling, but `Capability::reach` drops it. Starting wget at the share's top would cost a unit for each level.

**Test.** `portal::folders::the_guides_wget_keeps_the_spelling_of_the_links_own_folder`, which is expected to fail.
