find_package(TBB REQUIRED)

ridgeline_add_tests(scenario ridgeline_scenario TBB::tbb)
ridgeline_use_geodata_reader(scenario_tests)
target_compile_definitions(scenario_tests
                           PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
