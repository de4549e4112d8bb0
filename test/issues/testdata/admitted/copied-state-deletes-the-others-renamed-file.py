#!/usr/bin/env python3
"""Two machines have copies of one device's state, and are never connected at once. One renames a file, and the other, offline, deletes the old name.

The renamed file must stay, as it does between two devices. CONTROL=1: they are two devices.
"""
from harness import CONTROL, run
from routes import MARKED, RIGHT, SILENT, main, route


@route("a rename, and an offline deletion")
def _(s):
    s.share("echo work >draft"), s.a.pause()
    if CONTROL:
        s.B("mv draft final; $VOUCH wait || [ $? = 3 ]"), s.A("rm draft; sleep 1")
    else:
        one, other = s.out / "one", s.out / "other"
        s.stop(), run("cp", "-a", s.a.state, other), s.begin(), s.a.pause()
        s.A("rm draft; sleep 1"), s.stop(), s.a.state.rename(one), other.rename(s.a.state)
        s.begin(), s.a.resume(), s.sync(), s.share("mv draft final")
        s.stop(), s.a.state.rename(other), one.rename(s.a.state), s.begin()
    s.a.resume(), s.rest()
    if s.read("final"):
        return RIGHT, "the renamed file stayed"
    told = [line for line in s.a.says() + s.b.says() if "final" in line]
    return MARKED if told else SILENT, f"the renamed file is gone; told: {told or 'nobody'}"


main("a deletion beat a rename that it had never seen")
