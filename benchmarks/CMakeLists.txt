find_package(benchmark REQUIRED)
add_executable(scorer_benchmark scorer_benchmark.cpp)
target_link_libraries(scorer_benchmark PRIVATE ridgeline_scoring benchmark::benchmark)
add_executable(zone_benchmark zone_benchmark.cpp)
target_link_libraries(zone_benchmark PRIVATE ridgeline_daemon benchmark::benchmark)
add_executable(parity_benchmark parity_benchmark.cpp)
target_link_libraries(parity_benchmark PRIVATE ridgeline_harness benchmark::benchmark)

find_package(TBB REQUIRED)
add_executable(medium_benchmark medium_benchmark.cpp)
target_link_libraries(medium_benchmark PRIVATE ridgeline_simulator benchmark::benchmark TBB::tbb)
ridgeline_use_geodata_reader(medium_benchmark)

find_package(CLI11 REQUIRED)

add_executable(meshtastic_calibration meshtastic_calibration.cpp)
target_link_libraries(meshtastic_calibration PRIVATE ridgeline_simulator CLI11::CLI11)

add_library(report_source STATIC report_source.cpp)
target_link_libraries(report_source PUBLIC ridgeline_harness ridgeline_medium)

add_library(oracle_scheduler STATIC oracle.cpp)
target_link_libraries(oracle_scheduler PUBLIC report_source)
target_include_directories(oracle_scheduler PUBLIC .)

add_executable(codeword_widths codeword_widths.cpp)
add_executable(oracle oracle_main.cpp)
file(GLOB time_table_sources CONFIGURE_DEPENDS time_table/*.cpp)
add_executable(time_table ${time_table_sources})
target_link_libraries(time_table PRIVATE ridgeline_simulator)
add_executable(record_relay record_relay.cpp)
target_link_libraries(record_relay PRIVATE ridgeline_simulator)

foreach(program codeword_widths oracle record_relay time_table)
  target_link_libraries(${program} PRIVATE oracle_scheduler CLI11::CLI11)
  ridgeline_use_geodata_reader(${program})
endforeach()

add_executable(write_history write_history.cpp)
target_link_libraries(write_history PRIVATE ridgeline_history CLI11::CLI11)
