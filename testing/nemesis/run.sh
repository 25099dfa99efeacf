#!/usr/bin/env bash
# run.sh SEED SECONDS [PROFILE]      See README.md. Exits with 0 only if every check holds.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 SEED SECONDS [PROFILE]" && exit 2; }
seed=$1 seconds=$2 profile=${3-}
here=$(dirname "$(realpath "$0")")
checkout=$(realpath "$here/../..")
target=$(realpath -m "${CARGO_TARGET_DIR:-$checkout/target}")
work=$(realpath -m "${WORK:-$target/nemesis}")
export PYTHONDONTWRITEBYTECODE=1

# Faults and load stay in namespaces that end with the run.
if [[ -z ${NEMESIS_IS_ALONE-} ]]; then
    mkdir -p "$work" /run/netns
    (
        flock 9
        cd "$checkout"
        [[ -n ${COUNTDOWN-} && -n ${RECORDER-} ]] ||
            cargo build --release --quiet --locked -p countdown -p countdown-nemesis || exit
        if [[ -z ${PATCHED-} && ($profile == liar || -n ${BUG-}${SLICE-}) ]]; then
            rm -rf "$work/patched" && mkdir "$work/patched"
            tar --exclude=./target --exclude=./.git -cf - . | tar -C "$work/patched" -xf -
            cd "$work/patched"
            patch -sp1 <"$here/liar.patch" || exit
            CARGO_TARGET_DIR=$work/target cargo build --release --quiet --locked --bin countdown
        fi
    ) 9>"$work/build.lock" || { echo "FAIL seed=$seed: the build failed" && exit 2; }
    NEMESIS_IS_ALONE=1 exec unshare --pid --fork --kill-child --mount-proc --net \
        bash -c 'mount -t tmpfs tmpfs /run/netns && "$@"; exit' - "$0" "$@"
fi

export PATCHED=${PATCHED:-$work/target/release/countdown}
driver=driver.py checker=check.py
if [[ -n ${STUDIO-} ]]; then
    driver=studio/play.py checker=studio/judge.py
else
    python3 "$here/selftest.py" | tail -1
fi
out=$work/runs/$seed${profile:+-$profile}${BUG:+-$BUG}${STUDIO:+-studio}
python3 "$here/$driver" "${COUNTDOWN:-$target/release/countdown}" \
    "${RECORDER:-$target/release/recorder}" "$out" "$seed" "$seconds" $profile ||
    { echo "FAIL seed=$seed: the driver failed; see $out" && exit 2; }
python3 "$here/$checker" "$out"
