find_package(date REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(TBB REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(geographiclib REQUIRED IMPORTED_TARGET GLOBAL geographiclib)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET GLOBAL libutf8proc)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(ridgeline_scenario STATIC ${sources})
target_link_libraries(
  ridgeline_scenario
  PUBLIC ridgeline_protocol fmt::fmt PkgConfig::geographiclib
  PRIVATE date::date nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus TBB::tbb PkgConfig::utf8proc)
