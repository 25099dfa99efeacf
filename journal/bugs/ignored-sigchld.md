# Under a caller that ignored SIGCHLD, `unmount --check` failed a clean job

Area: command. State: fixed.

## Found by

An independent reviewer of the code.

## How it showed

`unmount --check` unmounted and exited 1 with "No child processes". `mount` of a revoked capability gave 1 for 4.

## Cause

An ignored SIGCHLD is inherited, and the kernel then keeps no exit code for `wait`.

## Fix

Every command installs a handler for it at the start. Setting the default instead would need unsafe code.

## Test

`tests/cli/outputs.rs`, `a_caller_that_ignores_its_children_gets_the_true_exit_codes`.
