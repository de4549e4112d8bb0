#!/usr/bin/env python3
"""Offline, report.part is renamed to report.txt, which is then saved five times. A colleague adds the rule *.part.

No rule matches report.txt, so each of its saves must become a revision, ahead of the marker that followed them.
CONTROL=1: the colleague's rule is *.other.
"""
import os
import time

from harness import CONTROL, expect, play_on_demo, save


def test(demo, dev1, dev2):
    demo.settle()
    dev1.pause()
    save(dev1 / "report.part", b"as downloaded\n")
    time.sleep(1)
    os.rename(dev1 / "report.part", dev1 / "report.txt")
    drafts = [b"draft %d\n" % i for i in range(5)]
    for text in drafts:
        time.sleep(0.6)
        save(dev1 / "report.txt", text)
    save(dev1 / "DONE", b"done\n")
    save(dev2 / ".vouchignore", b"*.other\n" if CONTROL else b"*.part\n")
    dev2.wait()
    dev1.resume()
    demo.settle()
    log = dev2.revisions()
    sent = [data for _, data in log]
    lost = [text for text in drafts if text not in sent + [data for _, data in dev1.quarantined()]]
    expect(not lost, f"{len(lost)} of 5 fsynced saves of report.txt are in no revision and not in quarantine; status says {dev1.says()}; the log is {log}")
    expect(drafts[-1] in sent[:sent.index(b"done\n")], f"the marker was committed before report.txt: {log}")
    return "every save of report.txt is a revision, ahead of the marker"


play_on_demo(test)
