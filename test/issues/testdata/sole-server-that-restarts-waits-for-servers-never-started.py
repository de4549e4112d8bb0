#!/usr/bin/env python3
"""S2, B4, H7. A cluster has one metadata server. `server add` makes the settings of two more, whose machines are not set up yet.
meta1 is restarted, with its disk intact, and must serve again. CONTROL=1 adds none."""
import os
import time

from harness import CONTROL, Cluster, given, play, put


def story(w):
    c = Cluster(w, "c", metas=1, blocks=3).start()
    c.must("folder", "create", "shared")
    ana, m = c.device("ana"), c["meta1"]
    for name in () if CONTROL else ("meta2", "meta3")[:int(os.environ.get("ADDED", 2))]:
        c.add(name, "meta")
    time.sleep(5)
    put(f"{ana.shared}/early", "early"), given(ana.in_sync(), "no acknowledgment before the restart")
    m.stop(), m.start()
    put(f"{ana.shared}/late", "late")
    saved = ana.in_sync(30)
    return saved, f"a save is acknowledged: {saved}; meta1's /ready: {m.why()}"


play(story)
