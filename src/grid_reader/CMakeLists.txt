# The only target that links GDAL. `ridgeline` runs it from its own directory.
find_package(GDAL REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(ridgeline-read-grid ${sources})
set_target_properties(ridgeline-read-grid PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(ridgeline-read-grid PRIVATE ridgeline_scenario GDAL::GDAL)
add_dependencies(ridgeline ridgeline-read-grid)

# Lets `target`, an executable of the calling directory, load scenarios with terrain.
function(ridgeline_use_grid_reader target)
  add_dependencies(${target} ridgeline-read-grid)
  file(CREATE_LINK ${PROJECT_BINARY_DIR}/ridgeline-read-grid
       ${CMAKE_CURRENT_BINARY_DIR}/ridgeline-read-grid SYMBOLIC)
endfunction()
