#!/usr/bin/env python3
"""A half-written file never silently becomes the truth everywhere.

`wget -N` refreshes three files from a server that dates them all. The first is cut off, and wget exits 4. CONTROL=1: it fetches two.
"""
import http.server
import os
import threading
import time

from harness import CONTROL, expect, given, need, play_on_demo, run


class Server(http.server.BaseHTTPRequestHandler):
    def log_message(*_):
        pass

    def do_GET(self):
        body = b"a new row\n" * 1000
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.send_header("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(body[:904] if self.path == "/a.csv" else body)


def test(demo, a, b):
    need("wget")
    server = http.server.HTTPServer(("127.0.0.1", 0), Server)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    a.sh("seq 2000 > a.csv; touch -d 2020-01-01 a.csv")
    demo.settle(30)
    urls = [f"http://127.0.0.1:{server.server_port}/{n}.csv" for n in ("ab" if CONTROL else "abc")]
    given(run("wget", "--no-config", "--no-proxy", "--no-hsts", "-qN", "-t1", *urls, cwd=a.shared, check=False).returncode == 4, "wget did not fail")
    time.sleep(2)
    demo.settle(30)
    expect(len(b.files()["a.csv"]) != 904 or os.getxattr(b / "a.csv", "user.vouch.state") == b"doubted", "904 of 10,000 bytes replaced the whole file on dev2, unmarked")
    return "the cut download is held or marked"


play_on_demo(test)
