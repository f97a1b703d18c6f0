find_package(ZLIB REQUIRED)
ridgeline_add_tests(cluster ridgeline_cluster ZLIB::ZLIB)
ridgeline_add_process_tests(cluster commands late_faults one_host orders records rejoin several_hosts)
ridgeline_use_geodata_reader(cluster_tests)

# These tests share one run in real time.
add_test(NAME cluster.load_check COMMAND /usr/bin/python3 -B -m pytest -q --tb=short -p no:cacheprovider
                                         ${CMAKE_CURRENT_SOURCE_DIR}/test_load_check.py)
set_tests_properties(
  cluster.load_check
  PROPERTIES LABELS cluster COST 100 ENVIRONMENT
             "RIDGELINE=$<TARGET_FILE:ridgeline>;PYTHONPATH=${PROJECT_SOURCE_DIR}/benchmarks")
