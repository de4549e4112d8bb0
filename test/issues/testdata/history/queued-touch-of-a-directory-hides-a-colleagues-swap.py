#!/usr/bin/env python3
"""Dev2 copies a large file into live/ with `cp -a`, which also sets the directory's time. While that uploads,
dev1 publishes a release: mv live previous; mv next live; and a marker. No fault.

Once dev2 shows the marker, live/scene.txt must be the new one. dev2 has not touched that file.
The upload limit stands in for a slow uplink. CONTROL=1: `cp -r`, which leaves the directory's time alone.
"""
import os
import time

from harness import CONTROL, expect, given, play_on_demo, save, until


def test(demo, dev1, dev2):
    dev1.sh("mkdir live next; echo 'release 1' > live/scene.txt; echo 'release 2' > next/scene.txt; echo new > next/extra.txt")
    demo.settle()
    save(demo.plain / "footage.bin", os.urandom(12 << 20))
    os.utime(demo.plain, (time.time() - 3600,) * 2)
    dev2.vouch("limit", "--upload", "200KiB")
    dev2.sh(f"cp {'-r' if CONTROL else '-a'} {demo.plain}/. live/")
    time.sleep(2)
    dev1.sh("mv live previous; mv next live; echo 'release 2 is live' > DONE")
    dev1.wait()
    given(until((dev2 / "DONE").exists, 20), "the marker never came")
    time.sleep(12)
    got, status = dev2.sh("cat DONE live/scene.txt live/extra.txt previous/scene.txt", check=False), dev2.status()
    given(status["connected"] and status["pending"], "dev2 is not connected and uploading")
    expect(got.stdout == "release 2 is live\nrelease 2\nnew\nrelease 1\n", f"12 s after the marker, dev2 reads {got.stdout + got.stderr!r}; status says {dev2.says()}")
    return "the marker came with the swapped directories"


play_on_demo(test)
