find_package(nlohmann_json REQUIRED)
find_package(SQLiteCpp REQUIRED)
find_package(Threads REQUIRED)
find_package(ZLIB REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(ridgeline_history STATIC ${sources})
target_link_libraries(
  ridgeline_history
  PUBLIC ridgeline_scenario SQLiteCpp Threads::Threads
  PRIVATE ridgeline_xml nlohmann_json::nlohmann_json ZLIB::ZLIB)
