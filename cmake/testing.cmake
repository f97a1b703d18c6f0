find_package(GTest REQUIRED)
include(GoogleTest)

# Builds all sources of the calling directory into the GoogleTest executable `<name>_tests`.
# The remaining arguments are the libraries to link.
function(ridgeline_add_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE GTest::gtest_main GTest::gmock ${ARGN})
  gtest_discover_tests(
    ${name}_tests
    DISCOVERY_MODE PRE_TEST
    DISCOVERY_TIMEOUT 60
    # RapidCheck would otherwise draw a new seed in each run.
    PROPERTIES LABELS ${name} ENVIRONMENT RC_PARAMS=seed=1)
endfunction()

# Runs each function of each `test_<name>.py` in the calling directory with pytest, as the test
# `<label>.<name>.<function>`. These tests start `ridgeline` processes that run in real time, so
# CTest starts them first and runs them in parallel.
function(ridgeline_add_process_tests label)
  foreach(name IN LISTS ARGN)
    set(path ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
    file(READ ${path} source)
    string(REGEX MATCHALL "\ndef test_[a-z0-9_]+" functions "${source}")
    list(TRANSFORM functions REPLACE "\ndef " "")
    foreach(function IN LISTS functions)
      add_test(NAME ${label}.${name}.${function}
               COMMAND /usr/bin/python3 -B -m pytest -q --tb=short -p no:cacheprovider
                       ${path}::${function})
      set_tests_properties(
        ${label}.${name}.${function}
        PROPERTIES LABELS ${label} COST 100 ENVIRONMENT RIDGELINE=${PROJECT_BINARY_DIR}/ridgeline)
    endforeach()
  endforeach()
endfunction()
