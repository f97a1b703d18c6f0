find_package(GDAL REQUIRED)

ridgeline_add_tests(geodata_reader ridgeline_scenario GDAL::GDAL)
ridgeline_use_geodata_reader(geodata_reader_tests)
target_compile_definitions(
  geodata_reader_tests
  PRIVATE RIDGELINE_EXAMPLE_INCIDENT_PATH="${PROJECT_SOURCE_DIR}/scenarios/incident/incident.toml")

add_test(NAME geodata_reader.ridgeline_does_not_link_gdal COMMAND ldd $<TARGET_FILE:ridgeline>)
set_tests_properties(geodata_reader.ridgeline_does_not_link_gdal
                     PROPERTIES LABELS geodata_reader FAIL_REGULAR_EXPRESSION "libgdal|libproj")
