foreach(name oracle suite time_table)
  add_test(NAME results.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                        ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(
    results.${name}
    PROPERTIES
      ENVIRONMENT
      "BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/benchmarks/results")
endforeach()
add_test(NAME results.long_incident
         COMMAND ${PROJECT_SOURCE_DIR}/benchmarks/long_incident.py --executable
                 ${PROJECT_BINARY_DIR}/ridgeline --days 6 --day-minutes 48 --radio-count 25)
