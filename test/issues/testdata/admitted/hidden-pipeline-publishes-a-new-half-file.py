#!/usr/bin/env python3
"""The client may neither inspect a script's programs nor hear the process connector, and the script's pipeline fails. CONTROL=1: it does not."""
from routes import main, route


@route("a hidden writer in a script, with no process connector")
def _(s):
    s.unprivileged("-sys_ptrace,-net_admin")
    return s.both("bash -c 'set -o pipefail; dump | sponge $F; exit $?'")


main("a failed script's half output reached the colleague with no mark")
