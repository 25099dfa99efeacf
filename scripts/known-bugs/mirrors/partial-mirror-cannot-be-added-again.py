#!/usr/bin/env python3
"""The advice to "add a mirror that has it" must work for a mirror of one folder.

A lost server is removed without `--transfer-to`, which dismisses its mirror of one shot. That
mirror has the shot's last copy. Repeating its `mirror add --path` exits 6, as no peer holds the
path, and the error points to an empty `mirror list`.

In the control the mirror has the whole share, and is added with no `--path`.
"""

from harness import Site, Verdict, main, said


def trial(s: Site, control: bool) -> Verdict:
    s.group("nas", "mirror")
    s.write("show", {"sh010/plate": "one", "sh020/plate": "two"})
    s.share("nas", "show")
    add = ["mirror", "add", "show", "--to", "mirror", *([] if control else ["--path", "sh010"])]
    s.ok("nas", *add)
    s.stop("nas")
    s.ok("admin", "remove", "nas", "--destroyed")
    added = s.run("admin", *add)
    if added.returncode:
        return False, said(added)
    cap = s.ok("admin", "grant", "show", "--path", "sh010", "--to", "reader", "--reads", 10)
    read = s.run("reader", "cat", cap, "sh010/plate")
    return read.stdout == "one", said(read)


main(trial)
