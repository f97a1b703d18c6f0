#!/usr/bin/python3
"""Print the end of each failed test's output in a JUnit report of CTest.

Exits with status 1 if the report has no failed test.
"""

import sys
from xml.etree import ElementTree

MAX_TEST_COUNT = 10
MAX_LINE_COUNT = 60
MAX_LINE_LENGTH = 300


def main(report_path: str) -> int:
    tests = [test for test in ElementTree.parse(report_path).iter("testcase")
             if test.find("failure") is not None]
    for test in tests[:MAX_TEST_COUNT]:
        print(f"----- {test.get('name')}")
        for line in test.findtext("system-out", "").splitlines()[-MAX_LINE_COUNT:]:
            print(line[:MAX_LINE_LENGTH])
    if len(tests) > MAX_TEST_COUNT:
        print(f"----- {len(tests) - MAX_TEST_COUNT} more tests failed")
    return 0 if tests else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
