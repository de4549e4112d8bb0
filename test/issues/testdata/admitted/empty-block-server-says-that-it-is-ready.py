#!/usr/bin/env python3
"""A server's /ready must not say 200 while it lacks all its blocks. CONTROL=1: it keeps its disk."""
import os
import shutil
import signal
import time
import urllib.request

from harness import CONTROL, alive, given, run, until
from routes import RIGHT, SILENT, main, route


def ready(server):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(server["ready"], timeout=3).status == 200
    except OSError:
        return False


def servers(s, role):
    return [server for server in s.demo.layout["servers"] if server["role"] == role]


@route("a block server starts on an empty disk while its peers are down")
def _(s):
    s.share("for i in {1..20}; do head -c 300K /dev/urandom >$i; done")
    first, *_ = blocks = servers(s, "block")
    for server in blocks:
        os.kill(server["pid"], signal.SIGTERM)
    given(until(lambda: not any(alive(server["pid"]) for server in blocks), 40), "they did not stop")
    if not CONTROL:
        shutil.rmtree(first["dir"])
    s.demo.start(*first["argv"])
    is_ready = until(lambda: ready(first), 30)
    return SILENT if is_ready and not CONTROL else RIGHT, f"ready: {is_ready}; cluster status exits {s.demo.admin('cluster', 'status', check=False).returncode}"


@route("gateways, while every block disk is full", counts=False, small={f"block{i}/data": 2048 for i in range(1, 5)})
def _(s):
    for server in [] if CONTROL else servers(s, "block"):
        run("mount", "-o", f"remount,size={shutil.disk_usage(server['dir']).used + 65536}", server["dir"])
    time.sleep(6), s.A("head -c 9M /dev/urandom >f")
    is_saved = s.a.vouch("wait", "--timeout", "20s", check=False).returncode in (0, 3)
    is_ready = all(map(ready, servers(s, "gateway")))
    return SILENT if is_ready and not is_saved else RIGHT, f"saved: {is_saved}; ready: {is_ready}; cluster status exits {s.demo.admin('cluster', 'status', check=False).returncode}"


main("a block server with none of its blocks says that it is ready")
