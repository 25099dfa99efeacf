"""A removal dismisses the mirror with the only copy, if a whole folder was deleted after `--wait`.

`--control` shares the folder with `--path`, which records that its files are left to the mirrors.
"""

import shutil

from harness import why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben", "vault"])
    show = site.write("show", {"plate": "plate"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.ok("ben", "mirror", "add", "show", "--to", "vault")
    site.shared("nas", "show", "--wait", *(["--path", "plate"] if control else []))
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 9)
    shutil.rmtree(show)
    site.ok("admin", "remove", "ben")
    read = site.run("reader", "cat", cap, "plate")
    return read.returncode == 0, f"a read gave {why(read)}"


main(trial)
