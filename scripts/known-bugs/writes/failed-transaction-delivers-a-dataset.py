#!/usr/bin/env python3
"""A program with one thread calls pyarrow's `write_to_dataset` in a transaction that then fails.
The file is delivered all the same, and replaces a confirmed one. The control calls
`write_table`. Needs pyarrow."""

from harness import CONTROL, Studio, main, need, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    cap = s.writer()
    s.confirmed(cap, "out/part-0", b"good")
    code = """
        import pyarrow, pyarrow.parquet as pq
        table, out = pyarrow.table({"k": [1, 2]}), sys.argv[1] + "/out"
        with fs.transaction:
            if sys.argv[2] == "1":
                pq.write_table(table, out + "/part-0", filesystem=fs)
            else:
                pq.write_to_dataset(table, out, filesystem=fs, basename_template="part-{i}")
            raise ValueError("the check failed")
    """
    done = s.run_python(code, cap, int(CONTROL))
    need(b"ValueError: the check failed" in done.stderr, why(done))
    got = s.newest("out/part-0")
    return got == b"good", f"after the failed transaction, a reader gets {got[:20]!r}"


main(test, peers=1)
