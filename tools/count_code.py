#!/usr/bin/env python3
"""Counts the lines of C++ code and the tuned constants in some folders, at any commit.

    tools/count_code.py src/cluster src/balance                  # the working tree
    tools/count_code.py --commit bfef5e3 src/cluster src/balance

Comments, blank lines and unit tests (*_test.cpp) do not count. A tuned constant is a constexpr variable whose name
starts with k and whose value contains a number. That includes a few sizes and limits that nobody would tune.
"""

import argparse
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# Literals are matched too, so that a comment marker inside one is left alone.
COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]* | /\*.*?\*/ | R"(\w*)\(.*?\)\1" | "(?:\\.|[^"\\\n])*" | (?<!\w)'(?:\\.|[^'\\\n])+'""",
    re.DOTALL | re.VERBOSE,
)
CONSTANT = re.compile(r"\bconstexpr\b[^;(){}=]*?\bk[A-Z]\w*(?:\[\w*\])?\s*([={][^;]*);")
NUMBER = re.compile(r"(?<!\w)\d")


def git(*arguments):
    return subprocess.run(["git", *arguments], cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout


def sources(folder, commit):
    """The text of each product source file in the folder."""
    if commit:
        paths = git("ls-tree", "-r", "--name-only", commit, "--", folder).splitlines()
    else:
        paths = git("ls-files", "--cached", "--others", "--exclude-standard", "--", folder).splitlines()
        paths = [path for path in paths if (ROOT / path).exists()]
    for path in paths:
        if path.endswith((".h", ".cpp")) and not path.endswith("_test.cpp"):
            yield git("show", f"{commit}:{path}") if commit else (ROOT / path).read_text()


def without_comments(text):
    return COMMENT_OR_LITERAL.sub(lambda match: "\n" * match[0].count("\n") if match[0][0] == "/" else match[0], text)


def count(folder, commit):
    """The files, the lines of code and the tuned constants."""
    texts = [without_comments(text) for text in sources(folder, commit)]
    lines = sum(1 for text in texts for line in text.splitlines() if line.strip())
    constants = sum(1 for text in texts for value in CONSTANT.findall(text) if NUMBER.search(value))
    return len(texts), lines, constants


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--commit", help="count at this commit, instead of in the working tree")
    parser.add_argument("folders", nargs="+", help="folders or files, relative to the top of the repository")
    options = parser.parse_args()

    rows = [(folder, *count(folder, options.commit)) for folder in options.folders]
    rows.append(("total", *(sum(row[column] for row in rows) for column in (1, 2, 3))))
    width = max(len(row[0]) for row in rows)
    for name, files, lines, constants in [("", "files", "lines", "constants"), *rows]:
        print(f"{name:<{width}}  {files:>6}  {lines:>7}  {constants:>9}")


if __name__ == "__main__":
    main()
