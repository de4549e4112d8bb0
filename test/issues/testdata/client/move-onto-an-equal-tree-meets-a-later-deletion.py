#!/usr/bin/env python3
"""Two folders have the same files. Offline, a colleague deletes the archive's as duplicates. Meanwhile someone moves theirs over them, in each of several
ways, and that reaches the servers first. Each must end in the archive alone.
"""
from harness import expect, need, play_on_demo
from twofolders import folders

WAYS = {
    "skipped": "rsync -a --remove-source-files skipped ../archive",
    "emptied": "rsync -a --remove-source-files emptied/ ../archive/emptied/",
    "sent": "rsync -aI --remove-source-files sent ../archive",
    "kept-times": "cp -a kept-times ../archive; rm -r kept-times",
    "large": "cp -r large ../archive; rm -r large",
    "moved": "mv moved/f ../archive/moved",
}


def test(demo, a, b):
    need("rsync")
    folders(demo, "archive")
    for way in WAYS:
        b.sh(f"mkdir {way}; (echo {way}; seq {3000000 if way == 'large' else 1000}) > {way}/f; cp -a {way} ../archive")
    demo.settle()
    b.pause()
    b.sh("rm ../archive/*/f")
    a.sh("; ".join(WAYS.values()))
    a.wait()
    b.resume()
    demo.settle()
    lost = sorted({f"{way}/f" for way in WAYS} - set(b.files("../archive")))
    expect(not lost and not b.files(), f"the archive lacks {lost}, and {sorted(b.files())} have stayed")
    return "all are moved"


play_on_demo(test)
