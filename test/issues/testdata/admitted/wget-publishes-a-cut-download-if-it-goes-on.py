#!/usr/bin/env python3
"""A download is cut off, and wget goes on to its next address. The other routes are failures that are excused by design. CONTROL=1: nothing is cut."""
import http.server
import os
import threading

from routes import TOOLS, main, route


@route("wget gives up on one address and goes on to the next", needs=["wget"])
def _(s):
    class HangsUp(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200), self.send_header("Content-Length", os.path.getsize(s.env["NEW"]))
            self.send_header("Last-Modified", self.date_time_string()), self.end_headers()
            self.wfile.write(open(s.env["OLD" if "next" in self.path else "PART"], "rb").read())

        def log_message(*_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), HangsUp)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return s.both(f"wget --no-config --no-proxy --no-hsts -q -t1 -x -nH http://127.0.0.1:{server.server_port}/{{$F,next-$F}}")


route("dump >f 2>&1", counts=False)(lambda s: s.both("dump >$F 2>&1"))
route("dump >f.log", counts=False)(lambda s: s.both("dump >$F", ".log"))


@route("a tool named pytest crashes with 1", counts=False)
def _(s):
    s.tool("pytest", TOOLS["dump"])
    return s.both("pytest >$F")


route("a program catches its error and exits with 0", counts=False)(lambda s: s.both("""python3 -c 'import os
with open(os.environ["F"], "w") as f:
    try: f.write(open(os.environ["PART"]).read()); 1 / (1 - int(os.environ["FAIL"]))
    except ZeroDivisionError: pass'"""))


main("half a download reached the colleague with no mark")
