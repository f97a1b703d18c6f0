find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(TBB REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(ZLIB REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(ridgeline_cluster STATIC ${sources})
target_link_libraries(
  ridgeline_cluster
  PUBLIC ridgeline_daemon ridgeline_simulator nlohmann_json::nlohmann_json spdlog::spdlog
  PRIVATE PkgConfig::httplib TBB::tbb tomlplusplus::tomlplusplus ZLIB::ZLIB)
