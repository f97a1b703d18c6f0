find_package(ZLIB REQUIRED)
ridgeline_add_tests(cluster ridgeline_cluster ZLIB::ZLIB)
ridgeline_add_process_tests(cluster commands late_faults one_host records rejoin several_hosts)
ridgeline_use_geodata_reader(cluster_tests)
