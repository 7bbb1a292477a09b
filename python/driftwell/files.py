"""Writing files."""

import contextlib
import os
import secrets
from pathlib import Path


@contextlib.contextmanager
def whole_file(path):
    """Opens a file that gets its name only once it is written in full. A link is followed."""
    path = os.path.realpath(path)
    partial = Path(f"{path}.{secrets.token_hex(4)}.part")
    file = open(partial, "x+b")  # It never takes the place of a file that exists.
    try:
        with file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        os.replace(partial, path)
    finally:
        partial.unlink(missing_ok=True)
