add_test(NAME provision_command COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                        ${CMAKE_CURRENT_SOURCE_DIR}/test_command.py)
set_tests_properties(provision_command PROPERTIES LABELS provision ENVIRONMENT
                                                  RIDGELINE=${PROJECT_BINARY_DIR}/ridgeline)
ridgeline_add_process_tests(provision command_role key_change radios)
