"""After a restore and another folder's `share`, a job's frame from after the backup is refused.

`--control` makes the backup after the frame.
"""

from harness import Site, main, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas"])
    site.write("show", {"plate": "plate"})
    site.shared("nas", "show")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.write("job", {"renders/frame": "frame"})
    site.shared("nas", "job", "--path", "renders")
    if control:
        site.ok("admin", "grantor", "backup", site.root / "backup")
    site.lose_and_restore()
    site.shared("nas", "show")
    shared = site.share("nas", "job", "--path", "renders")
    return shared.returncode == 0, f"the job's `share` gave {said(shared)}"


main(trial)
