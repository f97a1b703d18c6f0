find_package(Boost REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(ridgeline_zones STATIC ${sources})
target_link_libraries(ridgeline_zones PUBLIC ridgeline_protocol PRIVATE Boost::headers)
# Boost.Geometry 1.74 includes deprecated headers of Boost itself.
target_compile_definitions(ridgeline_zones PUBLIC BOOST_ALLOW_DEPRECATED_HEADERS)
