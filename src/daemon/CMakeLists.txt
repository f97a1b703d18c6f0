find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(ZLIB REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(libgps REQUIRED IMPORTED_TARGET GLOBAL libgps)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(ridgeline_daemon STATIC ${sources})
target_link_libraries(
  ridgeline_daemon
  PUBLIC ridgeline_baselines ridgeline_history ridgeline_link ridgeline_scenario ridgeline_zones
         Threads::Threads
  PRIVATE ridgeline_web_assets nlohmann_json::nlohmann_json ridgeline_xml
          mbedcrypto spdlog::spdlog PkgConfig::httplib PkgConfig::libgps ZLIB::ZLIB)
