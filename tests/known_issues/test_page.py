"""docs/known-issues.md links to exactly the test files that contain an expected failure."""
import re
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
MARKER_PATTERNS = {".cpp": r"\bTEST(_[FP])?\(\s*ExpectedFailure",
                   ".py": r"\bpytest\.mark\.xfail\b",
                   ".js": r"[{,]\s*todo:"}


def test_known_issues_match_expected_failures() -> None:
    page = (ROOT_DIRECTORY / "docs/known-issues.md").read_text(encoding="utf-8")
    linked_paths = set(re.findall(r"\]\(\.\./(tests/[^)#]+\.(?:cpp|py|js))[)#]", page))
    expected_paths = {path.relative_to(ROOT_DIRECTORY).as_posix()
                      for suffix, pattern in MARKER_PATTERNS.items()
                      for path in (ROOT_DIRECTORY / "tests").rglob(f"*{suffix}")
                      if re.search(pattern, path.read_text(encoding="utf-8"))}
    assert linked_paths == expected_paths
