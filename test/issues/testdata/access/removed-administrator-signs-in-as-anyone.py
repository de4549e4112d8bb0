#!/usr/bin/env python3
""""A removed administrator ... is refused in 1 to 2 s, for good", and docs/access.md: "the old directory stays refused".

Eve, an administrator, runs one ordinary command, which copies the log of decisions to her directory. She is removed, and the
authority is rotated and retired. That copy has the key that seals the codes of `vouch login`. A code that is sealed with it,
for Ana, is pasted into the real `vouch login --paste`. The provider is never asked.
CONTROL=1: `signin set` is run again after the removal, which draws a new key. Needs Python's `cryptography`.
"""
import base64
import glob
import json
import os
import re
import subprocess
import time

from harness import CONTROL, Cluster, Device, Provider, Site, eventually, given, play, put, read, say, settle


def number(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)


def field(tag, value):
    return number(tag << 3) + number(value) if isinstance(value, int) else number(tag << 3 | 2) + number(len(value)) + value


def story(world):
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM
    c, idp, eve = Cluster(world, "c", metas=1, shards=1).start(), Provider(), f"{world.root}/eve-admin"
    set_up = lambda: c.must("signin", "set", "--issuer", idp.url, "--client-id", "the-client")
    set_up()
    c.must("user", "add", "ana")
    c.must("folder", "create", "shared")
    c.must("member", "add", "shared", "user:ana")
    web, ana = Site(c), Device(world, "ana", c.binary)
    idp.be("ana")
    given(web.login(ana)[0] == 0, "Ana could not sign in")
    settle(ana.start())
    c.must("add-admin", "eve", eve)
    c.must("folder", "create", "anything", admin=eve)
    removal = c.admin("remove-admin", "eve", check=False)
    given(removal.returncode == 0, removal.stderr)
    c.must("authority", "rotate")
    given(eventually(lambda: c.admin("authority", "retire", check=False).returncode == 0, 30, 1), "the authority was not retired")
    given(c.admin("folder", "list", admin=eve, check=False).returncode != 0, "Eve's directory still works")
    if CONTROL or "signin set" in removal.stdout + removal.stderr:
        set_up()
    put(f"{ana.shared}/later.txt", "written after Eve was removed")
    settle(ana)

    kept = b"".join(open(page, "rb").read() for page in glob.glob(eve + "/decisions/*"))
    key = re.search(rb"the-client\x12\x20(.{32})", kept, re.S)  # wire.SignIn.seal_key follows the provider.
    if not key:
        return True, "Eve's directory has no key"
    other = Device(world, "eves-machine", c.binary)
    login = subprocess.Popen([c.binary, "login", web.url, "--paste", "--state", other.state, "--mount", other.mount],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, cwd="/")
    challenge = login.stdout.readline().strip().rpartition("challenge=")[2]
    entrance = field(1, b"proof") + field(2, time.time_ns() + 300 * 10**9) + field(3, field(3, b"ana")) + field(4, field(1, b"x") + field(2, b"x") + field(3, b"x"))
    nonce = os.urandom(12)
    sealed = AESGCM(key[1]).encrypt(nonce, json.dumps({"Challenge": challenge, "Entrance": base64.b64encode(entrance).decode()}).encode(), b"/signin/token")
    said = login.communicate(base64.urlsafe_b64encode(nonce + sealed).rstrip(b"=").decode() + "\n", timeout=60)[0]
    if login.returncode:
        return True, "the code is refused: " + " ".join(said.split())
    settle(other.start())
    say("\n".join(c.must("audit").split("\n")[:4]))
    return False, f"with only a removed administrator's directory, a machine enrolled as Ana's and read {read(other.shared / 'later.txt')}"


play(story)
