#!/usr/bin/env python3
"""Dev2 shows two large files and their marker, and is still downloading them, when another program fills its disk. Needs root.

dev2 stays connected. While the marker shows, the files must open at the new revision, or give an error other than ENOENT.
The download limit stands in for a slow link. CONTROL=1: the disk is not filled.
"""
import time

from harness import CONTROL, expect, given, play_on_demo, run, until

SIZE = 40 << 20


def test(demo, dev1, dev2):
    dev1.sh("echo 'the old cut' > cut.mov; mkdir logs")
    demo.settle()
    dev2.vouch("limit", "--download", "1MiB")
    dev1.sh(f"head -c {SIZE} /dev/urandom > cut.mov; head -c {SIZE} /dev/urandom > sound.bin; echo ready > DONE")
    given(until((dev2 / "DONE").exists, 60), "the marker never came")
    given((dev2 / "DONE").read_text() == "ready\n" and (dev2 / "cut.mov").stat().st_size == (dev2 / "sound.bin").stat().st_size == SIZE, "the files do not show")
    for n in range(40):  # Ordinary changes go on arriving, and use up the room that the index had set aside.
        if not CONTROL:
            run("sh", "-c", f"cat /dev/zero >> {dev2.state}/junk", check=False)
        dev1.sh(f"mkdir logs/{'x' * 200}-{n}-{{1..150}}")
        time.sleep(0.2)
        try:
            sizes = {name: (dev2 / name).exists() and (dev2 / name).stat().st_size for name in ("DONE", "cut.mov", "sound.bin")}
        except OSError:
            continue
        if sizes["DONE"] and not sizes["cut.mov"] == sizes["sound.bin"] == SIZE:
            time.sleep(5)
            got = dev2.sh("cat DONE; head -c 40 cut.mov; head -c 1 sound.bin", check=False)
            expect(not dev2.status()["connected"] or "ready" not in got.stdout or "the old cut" not in got.stdout and "No such file" not in got.stderr,
                   f"dev2 is connected, and reading DONE, cut.mov and sound.bin gives {got.stdout + got.stderr!r}")
    return "the marker's files stayed"


play_on_demo(test, small={"dev2/state": 300})
