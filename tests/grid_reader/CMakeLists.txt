find_package(GDAL REQUIRED)

ridgeline_add_tests(grid_reader ridgeline_scenario GDAL::GDAL)
ridgeline_use_grid_reader(grid_reader_tests)

add_test(NAME grid_reader.ridgeline_does_not_link_gdal COMMAND ldd $<TARGET_FILE:ridgeline>)
set_tests_properties(grid_reader.ridgeline_does_not_link_gdal
                     PROPERTIES LABELS grid_reader FAIL_REGULAR_EXPRESSION "libgdal|libproj")
