#!/usr/bin/env python3
"""The client may not inspect the program that moves a file into a new folder, and that is not mv. Needs root."""
import os
import runpy

os.environ["HOW"] = "hidden"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "move-into-a-new-folder-freezes-the-old-folders-names.py"), run_name="__main__")
