#!/usr/bin/env python3
"""The cause of disk-image-used-in-turn-is-corrupted.py, with no root and no chance in it.

A service is handed open files through a Unix socket. It reads all of a ledger, and updates one record in place. Between two requests a colleague
updates another. The service has read the current bytes, yet its write swaps them for its own earlier revision, as a conflict copy.
CONTROL=1: the service is handed the path, and opens the file itself.
"""
import sys

from harness import CONTROL, expect, given, play_on_demo, run, until

SERVICE = """import os,socket,sys
s=socket.socket(socket.AF_UNIX); s.bind('socket'); s.listen()
while True:
    c=s.accept()[0]; words,fds,_,_=socket.recv_fds(c,999,1); record,path=words.split(b' ',1)
    f=fds[0] if fds else os.open(path,os.O_RDWR)
    before=os.pread(f,9999,0); os.pwrite(f,b'mine',5*int(record)); os.fsync(f); after=os.pread(f,9999,0); os.close(f)
    c.send(repr((before,after)).encode()); c.close()
"""
ASK = """import os,socket,sys
s=socket.socket(socket.AF_UNIX); s.connect('socket'); words=f'{sys.argv[1]} {sys.argv[2]}'.encode()
s.send(words) if sys.argv[3]=='True' else socket.send_fds(s,[words],[os.open(sys.argv[2],os.O_RDWR)])
print(s.recv(9999).decode())
"""


def test(demo, a, b):
    a.sh("printf '.... .... .... .... ' > ledger")
    demo.settle()
    demo.start(sys.executable, "-Sc", SERVICE, cwd=demo.plain)
    given(until((demo.plain / "socket").exists), "the service did not start")
    ask = lambda record: run(sys.executable, "-Sc", ASK, record, a / "ledger", CONTROL, cwd=demo.plain).stdout.strip()
    ask(0)
    demo.settle()
    b.sh("sed -i 's/[.][.][.][.]/hers/' ledger")
    demo.settle()
    saw = ask(2)
    demo.settle()
    files = b.files()
    expect(files == {"ledger": b"mine hers mine .... "}, f"before and after its write the service read {saw}, and the folder has {files}")
    return "the update stands, on top of the colleague's"


play_on_demo(test)
