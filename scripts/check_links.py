"""Checks that references between the repository's files resolve.

It covers relative Markdown links with their anchors, and paths below `journal/`, `docs/` and
`fault_tests/` in any text file. Each journal entry must also be linked from an index.
"""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
JOURNAL = REPOSITORY / "journal"
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]*))?\)")
ROOT_PATH = re.compile(r"(?<![\w/.-])(?:journal|docs|fault_tests)/[\w/.-]+\.(?:md|py|toml)\b")


@functools.cache
def read_prose(path: Path) -> str:
    return CODE_BLOCK.sub("", path.read_text())


@functools.cache
def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `path`."""
    anchors: set[str] = set()
    for heading in HEADING.findall(read_prose(path)):
        text = RELATIVE_LINK.sub("", heading).lower()
        anchor = base = re.sub(r"[^\w -]", "", text).replace(" ", "-")
        repeat_count = 0
        while anchor in anchors:
            repeat_count += 1
            anchor = f"{base}-{repeat_count}"
        anchors.add(anchor)
    return anchors


def list_links(path: Path) -> list[tuple[Path, str]]:
    """Returns the target and the anchor of each relative link in the Markdown file `path`."""
    links = RELATIVE_LINK.findall(CODE_SPAN.sub("", read_prose(path)))
    return [((path.parent / name).resolve() if name else path, anchor) for name, anchor in links]


def find_broken_references(path: Path) -> Iterator[str]:
    for name in ROOT_PATH.findall(path.read_text(errors="replace")):
        if not (REPOSITORY / name).exists():
            yield f"{name} does not exist"
    if path.suffix != ".md":
        return
    for target, anchor in list_links(path):
        if not target.exists():
            yield f"link target {target} does not exist"
        elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
            yield f"{target} has no heading for #{anchor}"


def main() -> int:
    names = subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY, text=True).splitlines()
    paths = [REPOSITORY / name for name in names]
    errors = [(path, error) for path in paths for error in find_broken_references(path)]
    entries = {path for path in paths if path.is_relative_to(JOURNAL) and path.suffix == ".md"}
    indexes = {path for path in entries if path.name == "README.md"}
    indexed_entries = {target for index in indexes for target, _ in list_links(index)}
    for path in sorted(entries - indexes - indexed_entries):
        errors.append((path, "no README.md of the journal links to it"))
    for path, error in errors:
        print(f"{path.relative_to(REPOSITORY)}: {error}")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
