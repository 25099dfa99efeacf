"""An HLS movie of two reels is played through a following gateway. Reel 2 is rendered again.

A new player at a new gateway loses that reel, and exits 0. Each reel is one file, so its segments
are byte ranges, which are refused before the redirect to the hash. Control: the first version is never
played. `--portal` uses a link instead. Needs ffmpeg.
"""

import sys

from harness import CONTROL, Studio, main, need, tool, why

FRAMES = 150


def test(s: Studio) -> tuple[bool, str]:
    def render(colour: str) -> None:
        """Only the last two seconds have the colour."""
        words = f"-y -f lavfi -i testsrc=s=160x120:r=25:d=6 -vf drawbox=c={colour}:enable='gt(t,4)'"
        words += " -g 25 -c:v mpeg2video -f hls -hls_time 1 -hls_list_size 0 part.m3u8"
        done = tool("ffmpeg", *words.split(), cwd=s.top)
        need(done.returncode == 0, why(done))
        files = {"reel1.ts": b"", "reel2.ts": b""}
        text = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:1\n"
        for second in range(6):
            reel, part = f"reel{1 + second // 3}.ts", (s.top / f"part{second}.ts").read_bytes()
            text += f"#EXTINF:1,\n#EXT-X-BYTERANGE:{len(part)}@{len(files[reel])}\n{reel}\n"
            files[reel] += part
        s.share(files | {"cut.m3u8": f"{text}#EXT-X-ENDLIST\n".encode()})

    def play() -> tuple[int, int, bool]:
        if "--portal" in sys.argv:
            s.portal()
            url = s.link("--follow", "--reads", 1000)[0]
        else:
            cap = s.ok("admin", "grant", "show", "--to", "agent-1", "--follow", "--reads", 1000)
            (s.top / "gateway-agent-1.log").write_bytes(b"")
            url = s.gateway("agent-1", cap)
        done = tool("ffmpeg", "-xerror", "-i", f"{url}cut.m3u8", "-f", "framecrc", "-")
        s.started[-1].terminate()
        s.started[-1].wait()
        frames = sum(it.startswith(b"0,") for it in done.stdout.splitlines())
        log = "" if "--portal" in sys.argv else s.log("gateway-agent-1")
        was_refused = b"error 428" in done.stderr or "may have changed" in log
        return done.returncode, frames, was_refused

    render("red")
    if not CONTROL:
        need(play()[:2] == (0, FRAMES), "the first version does not play")
    render("blue")
    code, frames, was_refused = play()
    saw = f"ffmpeg -xerror exits {code} with {frames} of {FRAMES} frames; refused: {was_refused}"
    return (code, frames) == (0, FRAMES), saw


main(test)
