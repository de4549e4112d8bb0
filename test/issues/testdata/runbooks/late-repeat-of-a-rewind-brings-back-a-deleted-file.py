#!/usr/bin/env python3
"""After a rollback, devices connect before a rewind is repeated. A file that the rewind had brought back, and a member had then deleted, is back."""
import os, runpy

os.environ["DEVICES_FIRST"] = "1"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "rollback-undoes-what-followed-a-rewind.py"), run_name="__main__")
