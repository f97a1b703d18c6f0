find_package(spdlog REQUIRED)
ridgeline_add_tests(compatibility ridgeline_daemon ridgeline_harness spdlog::spdlog)
target_compile_definitions(compatibility_tests
                           PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
ridgeline_add_process_tests(compatibility cluster_records)
