# A revocation by path looks the path up

## The problem

The ledger knows only the names in grants. `revoke --path latest` [missed the grants of that link's target](bugs/revoke-by-link-misses-target.md) and exited 0.
An administrator that was no owner could not list the share, so it was [told of a typo](bugs/revoke-by-path-reports-failure.md) for a path that it had just shut.

## The options

| Option | Against it |
|---|---|
| Count a delegation that names the path as proof of its spelling | It mends one script. A path that nothing names still fails, and a named one may be a link |
| Fail for a link, and ask for its target | The target stays open until somebody reads the error |
| Have the administrator become an owner for a moment | The end of an ownership revokes things, and a kill leaves it an owner |
| **Let an administrator grant itself one leaf to look with, and always look** | Chosen. It could make itself an owner anyway. The grant is in the audit trail, and ends with its role |

The typed paths are revoked first, so a silent peer delays only the receipt. Each is then followed through its links in the newest version that has it, and so is each frame of a sequence.
Links inside a named folder are not followed. They often lead to assets that every shot uses, and a revocation cannot be undone.

## Cost

A path that a grant names used to need no peer. Now a device with no copy exits with 6 if no peer answers and other grants are live, as the path may be a link.
