#!/usr/bin/env python3
"""Opening a file that .vouchlocks lists, to write it, takes its lock and gets the newest revision.

Two devices take turns to add a line to such a file: open, read, write, close. Each waits until the other's turn is
acknowledged and its lock released. dev2 is 300 ms from its gateway, so the news of dev1's turn is still on its way
when dev2 opens the file. Every turn must read all the earlier ones. CONTROL=1: dev2 first runs `vouch wait`.
"""
import os
import queue
import socket
import sys
import threading
import time

from harness import CONTROL, Wrong, given, play_on_demo, run

DELAY = 0.3
TURN = """
import os, sys
with open(sys.argv[1], "r+") as f:
    text = f.read()
    f.write(sys.argv[2] + " "); f.flush(); os.fsync(f.fileno())
print(text)
"""


def spawn(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def relay(source, sink, delay):
    late = queue.Queue()

    def deliver():
        try:
            while (item := late.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    spawn(deliver)
    try:
        while data := source.recv(1 << 16):
            late.put((time.monotonic() + delay, data))
    except OSError:
        pass
    late.put((0, b""))


def distant_proxy(ports):
    """An HTTP proxy to the demo's gateways, whose answers take DELAY."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        while True:
            near = listener.accept()[0]
            port = int(near.recv(4096).split()[1].rpartition(b":")[2])
            if port in ports:
                far = socket.create_connection(("127.0.0.1", port))
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                spawn(relay, near, far, 0)
                spawn(relay, far, near, DELAY)

    spawn(serve)
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test(demo, a, b):
    ports = {int(s["address"].rpartition(":")[2]) for s in demo.layout["servers"] if s["role"] == "gateway"}
    b.stop()
    b.start(env={k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")} | {"HTTPS_PROXY": distant_proxy(ports)})
    a.sh("echo '*.ledger' > .vouchlocks; printf 'start ' > x.ledger")
    demo.settle()
    done = ["start"]
    for turn in range(1, 6):
        for device in a, b:
            if device is b and CONTROL:
                b.wait()
            line = f"{device.name}-{turn}"
            result = run(sys.executable, "-S", "-c", TURN, device / "x.ledger", line, check=False)
            if result.returncode == 0:  # A refusal is a right answer too.
                read = result.stdout.split()
                if read != done:
                    demo.settle()
                    raise Wrong(f"{device.name} opened the listed file to write and read {read}, without the acknowledged "
                                f"{done[len(read):]}; the folder now has {sorted(a.files())}")
                done.append(line)
            device.wait()
        a.wait()
    given(len(done) > 8, f"too many turns were refused: {done}")
    return f"each of {len(done) - 1} turns read all the earlier ones"


play_on_demo(test)
