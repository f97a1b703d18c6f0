find_package(nlohmann_json REQUIRED)
find_package(pugixml REQUIRED)
ridgeline_add_process_tests(daemon cot cot_server http own_status)
ridgeline_add_tests(daemon ridgeline_daemon ridgeline_harness nlohmann_json::nlohmann_json pugixml::pugixml
                    PkgConfig::httplib)
ridgeline_add_process_tests(daemon command_line emergency fixture gpsd mesh)
ridgeline_add_process_tests(daemon alert_history history key_change option_values)
ridgeline_add_process_tests(daemon gpsd_positions indoor_post radio_kind storage)
ridgeline_add_process_tests(daemon duplicate_number setting_mismatch)
# state_store_fault_test.cpp makes these calls fail.
target_link_options(daemon_tests PRIVATE LINKER:--wrap=read LINKER:--wrap=fdatasync)
target_compile_definitions(
  daemon_tests PRIVATE FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/compatibility/fixtures")
# network_fault_test.cpp replaces these.
target_link_options(daemon_tests PRIVATE LINKER:--wrap=accept LINKER:--wrap=getaddrinfo)
# request_order_test.cpp delays this call.
target_link_options(daemon_tests PRIVATE LINKER:--wrap=getsockopt)
ridgeline_add_process_tests(daemon zones)
# zone_power_loss_test.cpp observes this call.
target_link_options(daemon_tests PRIVATE LINKER:--wrap=fsync)
ridgeline_add_process_tests(daemon orders)
