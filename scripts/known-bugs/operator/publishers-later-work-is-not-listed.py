"""After a restore, `mirror list` forgets the later work on a mirror once that mirror publishes.

`nas` is an owner and the appointed mirror. It has the only copy of a frame that a job confirmed after
the backup. Its usual `share` of step 6 lacks the frame, and says nothing. From then on `mirror list`
names neither the later work nor a folder. `--control` has the other owner run that `share`.
"""

import shutil

from harness import Site, main, need, within


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def listed() -> str:
        done = site.run("admin", "mirror", "list")
        return done.stdout + done.stderr

    site.group(["nas", "ben"])
    site.write("copy", {"a": "plate a", "b": "plate b"})
    site.shared("ben", "copy")
    site.ok("ben", "owners", "show", "--add", "nas")
    site.ok("ben", "mirror", "add", "show", "--to", "nas")
    site.fetch("nas", "show")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    job = site.write("job", {"renders/frame": "later work"})
    site.shared("ben", "job", "--path", "renders", "--wait")
    shutil.rmtree(job)

    site.lose_and_restore()
    need(within(10, lambda: "later work" in listed()), "step 5 names no later work")
    shared = site.share("ben", "copy") if control else site.share("nas", "show")
    is_named = "mirrors/show" in shared.stderr or within(10, lambda: "mirrors/show" in listed())
    return bool(is_named), f"`share` said {shared.stderr!r}, and `mirror list` says {listed()!r}"


main(trial)
