"""A pool hangs if it is handed a file with `cache_type="all"`, and the worker's read is refused.

With --control the file has another of fsspec's caches.
"""

import multiprocessing

from harness import CONTROL, run


def rest_of(file):
    return file.read()


def check(studio):
    studio.write("show", {"f": "plate"})
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.follow()
    file = studio.filesystem().open(f"{cap}/f", cache_type="bytes" if CONTROL else "all")
    studio.ok("peer-1", f"countdown revoke {cap} --wait")
    with multiprocessing.get_context("fork").Pool(1) as pool:
        try:
            return False, f"it read {pool.apply_async(rest_of, [file]).get(10)!r}"
        except PermissionError as error:
            return True, f"the pool raised {error!r}"
        except multiprocessing.TimeoutError:
            return False, "the pool neither returned nor raised"


run(check)
