#!/usr/bin/env python3
"""A service loads a document, and a colleague then edits it. A broker opens the file, sniffs its first 4 KiB, and hands it
over. The service, which never read the edit, saves its old document. CONTROL=1: the broker does not read.
"""
from harness import CONTROL, expect, play_on_demo
from twofolders import program


def test(demo, a, b):
    a.sh("echo draft > f")
    demo.settle()
    service, broker = program(demo, demo.plain), program(demo, demo.plain)
    service(f"text = P('{a / 'f'}').read_bytes(); s = socket.socket(socket.AF_UNIX); s.bind('s'); s.listen()")
    b.sh("sed -i s/draft/COLLEAGUE/ f")
    demo.settle()
    broker(f"h = os.open('{a / 'f'}', os.O_RDWR)")
    if not CONTROL:
        broker("os.pread(h, 4096, 0)")
    broker("s = socket.socket(socket.AF_UNIX); s.connect('s'); socket.send_fds(s, [b'save'], [h]); os.close(h)")
    service("h = socket.recv_fds(s.accept()[0], 9, 1)[1][0]; os.ftruncate(h, 0); os.write(h, b'my ' + text); os.fsync(h); os.close(h)")
    demo.settle()
    files = b.files()
    expect(any(b"COLLEAGUE" in v for v in files.values()), f"the colleague's edit is gone: {files}; status says {a.says() + b.says()}")
    return "the colleague's edit stands"


play_on_demo(test)
