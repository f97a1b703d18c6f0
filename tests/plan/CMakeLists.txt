ridgeline_add_tests(plan ridgeline_plan)

add_test(NAME plan_command COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                   ${CMAKE_CURRENT_SOURCE_DIR}/test_plan_command.py)
set_tests_properties(plan_command PROPERTIES LABELS plan ENVIRONMENT
                                             RIDGELINE=${PROJECT_BINARY_DIR}/ridgeline)
