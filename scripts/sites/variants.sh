#!/bin/bash
# Plays the scenarios and some variants side by side, and prints only the figures.
play() { env $1 timeout 100 python3 -B "$(dirname "$0")/run.py" target/release/countdown --at-once 20 "${@:2}" 2>/dev/null | sed -E "s/ MISSED//g; s/([:;]) [^;]* ([-+.e0-9inf]+)/\1\2/g; s/^/${1#_=}/"; }
play _= own_mirrors far_cache cold_caches one_leaf first_read far_leader loss loss_without_bbr site_cut_off restart_{nearby,far_from_grantors,far_from_readers} &
play _= copy_beside_farm{,} leader_cut_off{,,} &
if grep -q NO_TURN crates/scheduler/src/choice.rs; then
    play _= too_fast &
    for v in SPREAD=0 GROW=1.03 SUB=0; do play $v copy_beside_farm & done
    play NO_ROOM=1 loss_without_bbr &
    for v in NO_TURN=1 NO_DOUBT=1; do play $v leader_cut_off{,} & done
fi
wait
