"""`grant --passes 1` covers a folder of 400 small files, and `get --paths-from` fetches 300 of them, once each.
Control: `get` fetches all 400."""

from harness import CONTROL, main, why


def test(s):
    names = [f"textures/{n}.tx" for n in range(400)]
    s.share({name: name.encode() for name in names})
    cap = s.grant("--passes", 1, "--path", "textures")
    (s.top / "wanted").write_text("\n".join(names[:300]))
    done = s.run(
        "agent-1",
        "get",
        cap,
        s.top / "copy",
        *([] if CONTROL else ["--paths-from", s.top / "wanted"]),
    )
    return done.returncode == 0, f"{why(done)}; {s.spent(cap)}"


main(test)
