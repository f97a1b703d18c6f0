find_package(benchmark REQUIRED)
add_executable(scorer_benchmark scorer_benchmark.cpp)
target_link_libraries(scorer_benchmark PRIVATE ridgeline_scoring benchmark::benchmark)

find_package(TBB REQUIRED)
add_executable(medium_benchmark medium_benchmark.cpp)
target_link_libraries(medium_benchmark PRIVATE ridgeline_simulator benchmark::benchmark TBB::tbb)
ridgeline_use_geodata_reader(medium_benchmark)

find_package(CLI11 REQUIRED)

add_executable(meshtastic_calibration meshtastic_calibration.cpp)
target_link_libraries(meshtastic_calibration PRIVATE ridgeline_simulator CLI11::CLI11)

add_library(report_source STATIC report_source.cpp)
target_link_libraries(report_source PUBLIC ridgeline_harness ridgeline_medium)

foreach(program report_coding oracle)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE report_source CLI11::CLI11)
  ridgeline_use_geodata_reader(${program})
endforeach()
