#!/usr/bin/env python3
"""Offline, essay.txt is saved with fsync, copied to scratch.txt and deleted. scratch.txt gets other text, and then a rule.
No rule ever matched essay.txt, so its save must be in history or in quarantine. CONTROL=1: the rule is for another name."""
import subprocess

from harness import CONTROL, get, play_on_demo


def story(demo, a, b):
    a.vouch("pause")
    subprocess.run(["sh", "-ec", f"""echo the essay | dd of=essay.txt conv=fsync status=none; sleep 1; cp essay.txt scratch.txt; sleep 2
        echo other text >scratch.txt; rm essay.txt; sleep 1; echo {"other" if CONTROL else "scratch"}.txt >.vouchignore; sleep 1"""], cwd=a.shared, check=True)
    a.vouch("resume")
    assert a.in_sync()
    path = f"{a.shared}/essay.txt"
    kept = [a.cat(path, r["revision"]) for r in a.history(path)]
    kept += [get(item["file"]) for item in a.json("quarantine", "list")]
    if b"the essay\n" in kept:
        return True, "the deleted file's save can be brought back"
    return False, f"an fsynced save that no rule matched is in no file, revision or quarantine, and status says {a.status()}"


play_on_demo(story, limit=170)
