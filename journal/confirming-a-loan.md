# A loan works only once its issuer has the id

## The problem

A `delegate` that exits with 6 may still commit. [Naming the request](naming-a-request.md) let the lender's next command revoke it, but [the borrower could read until then](bugs/refused-loan-stays-live.md). No clean-up can close that gap: the lender may be dead, and no capability may end by a clock.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Hide the loan from `caps` | Ids are no secret, and `tree` and `access` show them |
| Make the records with no units, and fund them in a second command | The parent's units may be gone by then, after the id was printed |
| Confirm first, and print afterwards | A kill between the two leaves a working loan that nobody knows |
| Issue as before, print, and then confirm | Chosen |

## The rule

What a *provisional* request issues to another device gets no unit, is not listed for its holder, and cannot be delegated, drawn on or renewed, until its sender logs `ConfirmRequest`. Every grant, delegation and link of the client is provisional.

The top bit of the nonce says so. The log stores requests and commands, so neither can gain a field, and a wrapping command would have had to be unwrapped wherever the leader looks at a command.

A reader can get the id through a pipe just before the confirmation. So its line is parked and not refused, and the confirmation wakes it.

The confirmation can itself be undecided, which no protocol avoids. The id has been printed by then, the error says that it may work, and the next command revokes it. A Rust caller outside `Client::provisionally` gets only the error in that case.

## What it costs

A second commit for each grant, delegation and link, however many holders it has. That was not timed. An unconfirmed loan holds its count and its leaf until it is revoked, as before.

## A test whose load it changed

The simulated farm seeds its jobs from the dice that its set-up has used. The confirmations drew more numbers, so the jobs got another load. `misses_that_wait_for_units_do_not_keep_a_fast_job_to_one_home` then had 0.131% of reads late, against a limit of 0.1%.
The set-up then granted in one message, until [that was undone](limits-put-back.md#the-farm). It kept the test's load, but mended nothing: the limit does not hold for every load of that kind, and why was not traced.
