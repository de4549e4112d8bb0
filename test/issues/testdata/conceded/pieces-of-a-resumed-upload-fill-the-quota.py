#!/usr/bin/env python3
"""12 MiB go up at 3 Mbit into a folder with a quota of 20 MiB, through a proxy whose link drops every 8 s for a minute.
Then the link is sound, and a colleague saves 5 MiB. CONTROL=1: the link is as slow, and does not drop."""
import contextlib
import os
import socket
import threading
import time

from harness import CONTROL, given, play, put, say, settle, small, words


class Link:
    def __init__(self, gateway):
        self.listener, self.ends, self.rate, self.gateway = socket.create_server(("127.0.0.1", 0)), [], 375_000, gateway
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            with contextlib.suppress(OSError):
                near = self.listener.accept()[0]
                near.recv(4096)
                far = socket.create_connection((self.gateway.host, self.gateway.port))
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                self.ends += near, far
                for way in (near, far, True), (far, near, False):
                    threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, to, slow):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                to.sendall(data), time.sleep(slow * len(data) / self.rate)

    def drop(self):
        while self.ends:
            with contextlib.suppress(OSError), self.ends.pop() as end:
                end.shutdown(socket.SHUT_RDWR)


def story(w):
    c = small(w)
    c.must("folder", "quota", "shared", "20MiB")
    ana, ben, link = c.device("ana"), c.device("ben"), Link(c["gateway1"])
    ana.stop()
    ana.before = ("env", "HTTPS_PROXY=http://127.0.0.1:%d" % link.listener.getsockname()[1])
    settle(ana.start())
    given(link.ends, "the proxy was not used")
    put(f"{ana.shared}/big.raw", os.urandom(12 << 20))
    for _ in range(7):
        time.sleep(8), CONTROL or link.drop()
    link.rate = 1e9
    first = ana.in_sync(30)
    put(f"{ben.shared}/small.raw", os.urandom(5 << 20))
    second = ben.in_sync(30)
    say(c.must("folder", "usage"), words(ben))
    return first and second, f"of 17 MiB under a quota of 20, Ana's 12 {'arrived' if first else 'wait'} and Ben's 5 {'arrived' if second else 'wait'}"


play(story)
