"""Reads and writes at real processes while they fail, and checks the record against the promises.

Everything runs in network and process namespaces of its own, and ends with this program. It exits
with 1 if a check failed, and with 2 if none did but the cluster stalled.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from random import Random

import mirror_faults  # noqa: F401
import site_faults  # noqa: F401
import write_faults  # noqa: F401
from cluster import FILE_BYTES, Cluster, Stalled
from doctored import check_the_judge
from faults import ROUNDS
from judge import Record
from load import Load
from publisher import Publisher
from rolling import Roll
from verdict import CHECKS, figures
from writers import Writers

ROOT = Path(__file__).resolve().parents[2]
BUILT = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug"
BUILD = "cargo build -q -p countdown -p countdown-client --bin countdown"
BUILD += " --example record-reads --example liar"
NAMESPACES = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc"
LIMIT_S = 1800
# The rounds of `--short`: one or two for each promise, and for each part that can fail.
SHORT = {
    "leader_cut_off_with_peers",
    "leader_advances_then_dies_with_peers",
    "only_checks_tell_of_revocations",
    "no_majority",
    "power_cut_with_bad_disks",
    "bad_disks_meet_those_left_behind",
    "dead_member_replaced",
    "mergers_die",
    "peers_fail_and_a_copy_rots",
    "greedy_mirrors_are_dismissed",
    "a_publisher_is_lost",
    "writers_lose_their_receiver",
    "writers_fill_the_disk",
    "fast_writers_are_revoked",
}


def play(options):
    random = Random(options.seed)
    binary = (options.binary or BUILT / "countdown").resolve()
    cluster = Cluster(options.inside, binary, BUILT / "examples", options.sites)
    writers = Writers(cluster, options.seed)
    load, publisher = Load(cluster, random, writers), Publisher(cluster)
    kinds = [kind for kind in ROUNDS if kind[0] in SHORT or not options.short]
    kinds = [kind for kind in kinds if options.only in kind[0]] * options.repeat
    random.shuffle(kinds)
    roll = options.roll and Roll(cluster, load, options.roll.resolve())
    if roll:
        kinds = [("rolling_upgrade", lambda *_: roll, Roll.play)]
    try:
        cluster.found(5 if options.seed % 3 == 0 else 3, random.randbytes(FILE_BYTES))
        publisher.begin()
        load.begin()
        writers.begin()
        for name, Round, strike in kinds:
            print(f"  {name}", file=sys.stderr)
            cluster.note("round", name=name)
            faults = Round(cluster, load, random)
            writers.begin_round()
            load.begin_round()
            publisher.leave_out_more()
            strike(faults)
            cluster.heal()
            load.list_the_show()
            load.end_round()
            writers.end_round()
        load.finish()
        writers.finish()
    except Stalled as what:
        cluster.note("stalled", what=str(what))
    finally:
        writers.calm.set()
    try:
        publisher.end()
    except Stalled as what:
        cluster.note("stalled", what=str(what))
    cluster.stop_readers()
    try:
        if roll and roll.is_played:
            roll.force_out()
    except Stalled as what:
        cluster.note("stalled", what=str(what))
    cluster.note("finished")


def judge(folder):
    record = Record.read(folder)
    print(json.dumps(figures(record)))
    failed = False
    for check in CHECKS:
        wrongs = list(check(record))
        failed |= bool(wrongs)
        verdict = f"FAILED {len(wrongs)} times: {'; '.join(wrongs[:3])}" if wrongs else "pass"
        print(f"{check.__name__}: {verdict}")
    stalls = [line["what"] for line in record.lines["stalled"]]
    stalls += ["the end of the run"] * (not record.lines["finished"])
    stalls += ["a served read"] * (not record.served)
    for what in stalls:
        print(f"STALLED waiting for {what}")
    if not failed and not stalls:
        print(f"all {len(CHECKS)} checks passed on {len(record.served)} served reads")
    return 1 if failed else 2 if stalls else 0


def main():
    parser = argparse.ArgumentParser(prog="scripts/fault-audit", description=__doc__)
    parser.add_argument("seed", type=int, nargs="?", default=1, help="multiples of 3: 5 grantors")
    parser.add_argument("--only", default="", help="play the rounds with this in their names")
    parser.add_argument("--short", action="store_true", help="play only the rounds that CI plays")
    parser.add_argument("--repeat", type=int, default=1, help="how often to play each round")
    parser.add_argument("--binary", type=Path, help="a `countdown` to test; nothing is built")
    parser.add_argument("--roll", type=Path, metavar="NEXT", help="only upgrade to this program")
    parser.add_argument("--sites", choices=["cubic", "bbr"], help="put the sites 20 to 50 ms apart")
    parser.add_argument("--keep", action="store_true", help="keep the record of a pass too")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only check a kept record")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    check_the_judge()
    if options.judge:
        return judge(options.judge)
    if options.inside:
        return play(options)
    if not options.binary:
        subprocess.run(BUILD.split(), cwd=ROOT, check=True)
    folder = Path(tempfile.mkdtemp(prefix=f"fault-audit-{options.seed}-"))
    inside = [sys.executable, "-B", *sys.argv, "--inside", folder]
    limit = ["timeout", "--foreground", "--signal=KILL", str(LIMIT_S * options.repeat)]
    subprocess.run([*limit, *NAMESPACES.split(), *inside], check=False)
    code = judge(folder)
    if code or options.keep:
        print(f"The record and the logs are in {folder}")
    else:
        shutil.rmtree(folder)
    return code


sys.exit(main())
