"""`mirror add` succeeds on a peer that has adopted the shared folder itself, and makes no second copy.

The owner then deletes a file, which nobody can read any more. `--control` adopts a true copy.
"""

from harness import Site, main, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "vault"])
    show = site.write("show", {"plate": "plate", "cut": "cut"})
    site.shared("nas", "show")
    system("cp", "-r", show, site.root / "copy")
    site.ok("vault", "mirror", "adopt", "show", site.root / "copy" if control else show)
    added = site.run("nas", "mirror", "add", "show", "--to", "vault")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 100)
    (show / "plate").unlink()
    read = site.run("reader", "cat", cap, "plate")
    is_right = added.returncode != 0 or read.stdout == "plate"
    return is_right, f"`mirror add` gave {said(added)}; a read of the deleted file: {said(read)}"


main(trial)
