#!/usr/bin/env python3
"""DuckDB sums a Parquet file whose last row group is small. Now and then a query fails on a short read.
Python is told to switch threads often, which only makes that come sooner.

Control: DuckDB has one thread.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    import duckdb

    studio.folder.mkdir()
    rows = "select hash(i) >> 24 x, hash(-i) >> 24 y from range(81930) t(i)"
    duckdb.sql(f"copy ({rows}) to '{studio.folder}/t.parquet' (row_group_size 20480)")
    studio.share({})
    db = duckdb.connect(config={"threads": 4, "enable_external_file_cache": False})
    if CONTROL:
        db.execute("set threads = 1; set async_threads = 0")
    db.register_filesystem(studio.python())
    query = f"select sum(x), sum(y) from 'countdown://{studio.grant()}/t.parquet'"
    sys.setswitchinterval(1e-6)
    for number in range(500):
        try:
            db.execute(query).fetchall()
        except duckdb.IOException as error:
            return False, f"query {number}: {error}"
    return True, "no query failed"


main(test)
