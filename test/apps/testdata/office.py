"""Keeps one document open in LibreOffice and obeys commands from standard input."""

import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import uno
import unohelper
from com.sun.star.beans import PropertyValue
from com.sun.star.connection import NoConnectException
from com.sun.star.task import XInteractionHandler


class Person(unohelper.Base, XInteractionHandler):
    """Says "save anyway" when a file changes as its save begins. Unanswered, that fails on any disk."""

    def handle(self, request: Any) -> None:
        for choice in request.getContinuations():
            if choice.queryInterface(uno.getTypeByName("com.sun.star.task.XInteractionApprove")):
                choice.select()


def connect(pipe: str) -> Any:
    local = uno.getComponentContext()
    resolver = local.ServiceManager.createInstanceWithContext("com.sun.star.bridge.UnoUrlResolver", local)
    for _ in range(1200):
        try:
            remote = resolver.resolve(f"uno:pipe,name={pipe};urp;StarOffice.ComponentContext")
            return remote.ServiceManager.createInstanceWithContext("com.sun.star.frame.Desktop", remote)
        except NoConnectException:
            time.sleep(0.1)
    raise TimeoutError("LibreOffice did not start")


def obey(desktop: Any, url: str) -> None:
    document = desktop.loadComponentFromURL("private:factory/swriter", "_blank", 0, ())
    for line in sys.stdin:
        command, _, text = line.strip().partition(" ")
        if command == "type":
            document.Text.insertString(document.Text.End, text + " ", False)
        elif command == "save" and document.hasLocation():
            document.store()
        elif command == "save":
            document.storeAsURL(url, ())
        elif command == "open":
            document.close(True)
            person = PropertyValue(Name="InteractionHandler", Value=Person())
            document = desktop.loadComponentFromURL(Path(text).absolute().as_uri(), "_blank", 0, (person,))
        elif command == "echo":
            print("answered")
    document.close(True)


def main() -> None:
    pipe = f"vouch{os.getpid()}"
    profile = Path(os.environ["OUTSIDE"]).as_uri()
    with subprocess.Popen(
        ["soffice", "--headless", "--norestore", f"-env:UserInstallation={profile}", f"--accept=pipe,name={pipe};urp;"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        cwd="/",
    ):
        desktop = connect(pipe)
        try:
            obey(desktop, Path(sys.argv[1]).absolute().as_uri())
        finally:
            desktop.terminate()


main()
