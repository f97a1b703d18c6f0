find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(TBB REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
# The scorer includes the protocol's plain types, and uses its code only through the zone classifier,
# which it checks.
add_library(ridgeline_scoring STATIC ${sources})
target_include_directories(ridgeline_scoring PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(ridgeline_scoring PUBLIC nlohmann_json::nlohmann_json fmt::fmt
                      PRIVATE TBB::tbb ridgeline_zones)
