find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(ZLIB REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(ridgeline_provision STATIC ${sources})
target_link_libraries(
  ridgeline_provision
  PUBLIC ridgeline_daemon tomlplusplus::tomlplusplus
  PRIVATE nlohmann_json::nlohmann_json ridgeline_xml ZLIB::ZLIB)
