"""An old draft replaces another owner's fix, in a folder that release 0.6 fetched into and 0.7 then shared.

The archive beside this script has the homes and folders. `--control` runs `get` in the folder first.
"""

import os
import sys
from pathlib import Path

story = Path(__file__).resolve().with_suffix(".sh")
program = Path(sys.argv[1]).resolve()
os.execvp("bash", ["bash", str(story), "play", str(program), *sys.argv[2:]])
