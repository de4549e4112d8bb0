#!/usr/bin/env python3
"""Behind a proxy that answers CONNECT with 200 and then cuts the tunnel, as one that filters TLS does, the client never tries
the direct way, which is open. `doctor` blames the network, and names no proxy.

CONTROL=1 has the proxy refuse with 403.
"""
import os
import socket
import threading

from harness import CONTROL, expect, given, play_on_demo, until


def serve(listener, asked):
    while True:
        with listener.accept()[0] as client:
            try:
                asked.append(client.recv(4096))
                client.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n" if CONTROL else b"HTTP/1.1 200 Connection established\r\n\r\n")
                client.settimeout(1)
                client.recv(4096)
            except OSError:
                pass


def test(demo, ana, ben):
    listener, asked = socket.create_server(("127.0.0.1", 0)), []
    threading.Thread(target=serve, args=(listener, asked), daemon=True).start()
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ["HTTPS_PROXY"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
    ana.restart()
    connected = until(lambda: ana.status()["connected"], 45)
    given(asked, "the client did not try the proxy")
    doctor = ana.vouch("doctor", check=False)
    expect(connected, f"offline after 45 s and {len(asked)} tries of the proxy; doctor names it: {'proxy' in doctor.stdout}, and says {doctor.stderr.strip()!r}")
    return "the client went the direct way"


play_on_demo(test)
