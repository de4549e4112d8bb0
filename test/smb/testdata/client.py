"""One SMB connection, by Samba's own library. Each line of input is a call as a JSON array, and gets one line in reply."""

import json
import sys

from samba import NTSTATUSError, credentials
from samba.samba3 import libsmb_samba_internal as libsmb
from samba.samba3 import param

ACCESS = {"r": 0x80000000, "w": 0x40000000, "rw": 0xC0000000, "most": 0x02000000}
DISPOSITION = {"open": 1, "overwrite": 5}
SHARING = {"deny-write": 1, "deny-none": 7}

config, address, login, password = sys.argv[1:]
settings = param.get_context()
settings.load(config)
who = credentials.Credentials()
who.guess(settings)
who.set_username(login)
who.set_password(password)
who.set_kerberos_state(credentials.DONT_USE_KERBEROS)
share = libsmb.Conn(address, "vouch", settings, who)
share.settimeout(180_000)
files = {}
watches = []


def open_file(name: str, access: str, disposition: str, sharing: str = "deny-none") -> None:
    files[name] = share.create(name, DesiredAccess=ACCESS[access], CreateDisposition=DISPOSITION[disposition], ShareAccess=SHARING[sharing])


def watch(name: str) -> None:
    open_file(name, "r", "open")
    watches.append(share.notify(fnum=files[name], buffer_size=65535, completion_filter=0xFFF, recursive=True))
    share.echo()


calls = {
    "open": open_file,
    "write": lambda name, offset, text: share.write(files[name], text.encode(), offset),
    "read": lambda name, size: share.read(files[name], 0, size).decode(),
    "close": lambda name: share.close(files.pop(name)),
    "load": lambda name: share.loadfile(name).decode(),
    "save": lambda name, text: share.savefile(name, text.encode()),
    "rename": lambda name, to: share.rename(name, "shared\\" + to),
    "delete": share.unlink,
    "list": lambda name: " ".join(sorted(e["name"] for e in share.list(name))),
    "watch": watch,
    "changes": lambda name: " ".join(e["name"] for e in watches.pop().get_changes(wait=True)),
}
for line in sys.stdin:
    call, path, *arguments = json.loads(line)
    try:
        reply = {"Text": str(calls[call](("shared\\" + path).rstrip("\\"), *arguments))}
    except NTSTATUSError as error:
        reply = {"Status": error.args[0]}
    print(json.dumps(reply), flush=True)
