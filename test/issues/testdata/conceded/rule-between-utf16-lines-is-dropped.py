#!/usr/bin/env python3
"""A rule of even length is appended as UTF-8 to a UTF-16 .vouchignore, and then another as UTF-16, as PowerShell's >> does.
It is right if the rule holds or status names the rules file. CONTROL=1: nothing follows the UTF-8 rule."""
import time

from harness import CONTROL, play, put, settle, small, words


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    text = b"\xff\xfe" + "*.o\r\n".encode("utf-16-le") + b"payroll.csv\n"
    put(f"{ana.shared}/.vouchignore", text), settle(ana)
    CONTROL or put(f"{ana.shared}/.vouchignore", text + "*.log\r\n".encode("utf-16-le"))
    settle(ana), time.sleep(7)
    put(f"{ana.shared}/payroll.csv", "SECRET"), settle(ana, ben)
    wrong = "payroll.csv" in ben.tree() and ".vouchignore" not in words(ana)
    return not wrong, "payroll.csv reached Ben, and status says nothing of the rules" if wrong else "the file stayed, or status warned"


play(story)
