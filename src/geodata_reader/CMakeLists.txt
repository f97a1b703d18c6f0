# The only target that links GDAL. `ridgeline` runs it from its own directory.
find_package(GDAL REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(libseccomp REQUIRED IMPORTED_TARGET libseccomp)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(ridgeline-read-geodata ${sources})
set_target_properties(ridgeline-read-geodata PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(ridgeline-read-geodata PRIVATE ridgeline_scenario GDAL::GDAL
                      PkgConfig::libseccomp ${CMAKE_DL_LIBS})
add_dependencies(ridgeline ridgeline-read-geodata)

# Lets `target`, an executable of the calling directory, load scenarios with geodata files.
function(ridgeline_use_geodata_reader target)
  add_dependencies(${target} ridgeline-read-geodata)
  file(CREATE_LINK ${PROJECT_BINARY_DIR}/ridgeline-read-geodata
       ${CMAKE_CURRENT_BINARY_DIR}/ridgeline-read-geodata SYMBOLIC)
endfunction()
