add_test(NAME known_issues.readme COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                          ${CMAKE_CURRENT_SOURCE_DIR}/test_readme.py)
