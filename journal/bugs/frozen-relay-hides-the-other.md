# A frozen relay hid the other one

Area: network. State: fixed.

## Found by

An independent check of faults under load.

## How it showed

One relay was frozen, and the other restarted. A running reader was served 4.65 s after it was back, and 38 reads were refused.

## Cause

A dial called each relay once, and then waited for the frozen one.

## Fix

A relay that has failed is called again every 400 ms while another holds the dial. The same reader was served after 0.30 s, with no refusal.

## Test

`a_relay_that_failed_is_called_again_while_a_frozen_one_holds_the_dial` in `crates/wire/tests/tls.rs`.
