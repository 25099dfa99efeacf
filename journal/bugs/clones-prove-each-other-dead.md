# Clones of one machine can prove each other dead

Area: counts. State: limit.

## Found by

The design of [the proof of death](../proof-of-death.md).

## How it would show

Two machines have the same device key, host name, machine id and network card. The second starts its peer while the first still serves. The first one's units are forfeited, and so leave the window and the receipt while it can still spend them.

## Why it has no fix

The clone says, bit for bit, what the first machine would say after a reboot. Believing neither would leave every rebooted peer's windows held until an operator steps in, and only a clock could tell the two cases apart.

## Test

None can run among the known bugs. Each script has a process namespace of its own, and a process outside the first one proves no reboot.
