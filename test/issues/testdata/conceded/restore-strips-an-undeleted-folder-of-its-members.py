#!/usr/bin/env python3
"""A folder is deleted by mistake after the backup, undeleted, and given its members again. A plain restore leaves it with none, though the
backup and the lost cluster both had them, so their later work is not sent again. CONTROL=1: no deletion."""
import time

from harness import CONTROL, all_in_sync, play, put, settle, small


def story(w):
    c = small(w)
    ana = c.device("ana")
    c.back_up()
    if not CONTROL:
        c.must("folder", "delete", "shared", "--yes"), c.must("folder", "undelete", "shared")
    c.must("member", "add", "shared", "ana")
    time.sleep(1), settle(ana), put(f"{ana.shared}/later.txt", "work"), settle(ana)
    new = c.successor().load().open()
    waited = all_in_sync(ana, seconds=15)
    members, got = new.rows("member", "list", "shared"), new.device("ben").tree()
    return bool(members) and "later.txt" in got, f"members: {members}; files: {got}; ana's wait succeeds: {waited}"


play(story)
