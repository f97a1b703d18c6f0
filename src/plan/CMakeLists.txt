find_package(TBB REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(ridgeline_plan STATIC ${sources})
target_link_libraries(ridgeline_plan PUBLIC ridgeline_simulator TBB::tbb PRIVATE ridgeline_xml)
