# Sourced by the stories, which run in /mnt on a network of their own. `$program` is the binary.
export COUNTDOWN_RUNTIME_DIR=/mnt/runtime
ip link set lo up

on() { "$program" --home "homes/$1" "${@:2}"; }

# Repeats a command until it succeeds. Only one that hangs gets to the limit.
await() {
    local limit=$((SECONDS + 120))
    until "$@"; do
        ((SECONDS < limit)) || { echo "gave up waiting for: $*" >&2 && return 1; }
        sleep 0.1
    done
}

# fill NAME KIB: bytes that depend on the name, differ from block to block, and compress well.
fill() { seq -f "$1 %-$((1022 - ${#1})).0f" "$2"; }

start() {
    rm -f ready portal-ready
    "$program" up homes "$@" >ready &
    await grep -qs ready ready
    on agent-2 portal --listen 127.0.0.1:8080 >portal-ready &
    await test -s portal-ready
}
