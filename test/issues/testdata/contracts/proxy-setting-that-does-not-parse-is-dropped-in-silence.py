#!/usr/bin/env python3
"""HTTPS_PROXY has a Windows line end, a trailing space, a domain account or a password with % # ^ or a space.

Each must work like the clean one, or be refused with the cause. Instead the proxy is left out: the device connects directly, and
`doctor` never mentions a proxy, whether or not the direct way works.
"""
import os
import signal
import socket
import threading

from harness import CONTROL, expect, play_on_demo


def test(demo, ana):
    proxy, asked = socket.create_server(("127.0.0.1", 0)), []

    def refuse():
        while True:
            with proxy.accept()[0] as client:
                asked.append(client.recv(4096))
                client.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")

    threading.Thread(target=refuse, daemon=True).start()
    for server in demo.layout["servers"]:
        if server["name"].startswith("gateway"):  # So the direct way fails, as it does where a proxy is needed.
            os.kill(server["pid"], signal.SIGKILL)
    at = f"127.0.0.1:{proxy.getsockname()[1]}"
    clean = [f"http://{at}", f"http://STUDIO%5Cana:Summer%2327@{at}"]
    typed = [f"http://{at}\r", f"http://{at} ", f"http://STUDIO\\ana:secret@{at}", *(f"http://ana:{p}@{at}" for p in ("Summer#27", "100%sure", "a^b", "two words"))]
    others = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    dropped = []
    for value in clean if CONTROL else typed:
        asked.clear()
        said = ana.vouch("doctor", check=False, env=others | {"HTTPS_PROXY": value})
        if not asked and "proxy" not in (said.stdout + said.stderr).replace(str(demo.root), "").lower():
            dropped.append(value)
    expect(not dropped, f"the proxy was neither asked nor mentioned for {dropped}")
    return "each was used, or named as the cause"


play_on_demo(test, devices=1)
