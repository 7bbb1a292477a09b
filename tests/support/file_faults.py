"""The environment in which the program's syncs are logged, a rename fails, or writes hang. See file_faults.c."""

import subprocess
from pathlib import Path


def with_file_faults(folder, **settings):
    library = Path(folder) / "file_faults.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
    return {"LD_PRELOAD": str(library), **{name: str(value) for name, value in settings.items()}}
