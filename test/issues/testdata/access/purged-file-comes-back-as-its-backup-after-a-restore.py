#!/usr/bin/env python3
"""purged-file-comes-back-over-an-earlier-backup.py with HOW=restore."""
import os, runpy

os.environ["HOW"] = "restore"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "purged-file-comes-back-over-an-earlier-backup.py"), run_name="__main__")
