"""Adds servers that join, and disks that die, to pressure/rig.py's cluster."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "pressure"))
from rig import *


def add_server(c, name, role, zone=None, start=True):
    s = Node(c, name, role)
    c.must("server", "add", name, s.home, "--role", role, "--address", f"{s.ip}:7400", "--http", f"{s.ip}:7401", "--zone", zone or name)
    with open(s.home + "/server.toml", "a") as f:
        f.write("\n" + c.settings.get(role, "") + "\n")
    {"meta": c.metas, "block": c.blocks, "gateway": c.gateways}[role].append(s)
    c.servers.append(s)
    if start:
        s.start(30)
    return s


def forget(c, s):
    s.kill()
    [l.remove(s) for l in (c.servers, c.metas, c.blocks, c.gateways) if s in l]


def kill_disk(s):
    """Shuts down the server's own ext4 image, so that every read and write gives EIO. The process goes on."""
    fd = os.open(s.disk, os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)); os.close(fd)


def isolate_node(c, n, ways="io"):
    n.cut([x for x in c.nodes if x is not n], ways)


def metric(s, name):
    return sum(float(x) for x in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", s.metrics(), re.M))


def ready(s):
    try:
        return str(net._http.open(f"http://{s.ip}:7401/ready", timeout=6).status)
    except urllib.error.HTTPError as e:
        return f"{e.code} {e.read().decode().strip()}"
    except OSError as e:
        return repr(e)


def text(r):
    return f"exit {r.returncode}: " + (r.stdout + r.stderr).decode(errors="replace").strip()


def deafen(c, d):
    """The device's requests still arrive, since bare TCP acknowledgments pass, but it hears no reply."""
    d.cut(c.gateways, "i", how="meta length > 72 drop")
