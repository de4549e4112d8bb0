#!/usr/bin/env python3
"""A container has a file of its own mounted over one of the folder's, and a colleague saves the covered file."""
import os
import runpy

os.environ["HOW"] = "edit"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "restart-drops-a-containers-own-file-and-shares-its-writes.py"), run_name="__main__")
