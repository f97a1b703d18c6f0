find_package(ZLIB REQUIRED)
ridgeline_add_tests(cluster ridgeline_cluster ZLIB::ZLIB)
ridgeline_add_process_tests(cluster commands one_host several_hosts)
ridgeline_use_grid_reader(cluster_tests)
