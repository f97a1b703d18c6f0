find_package(pugixml REQUIRED)
add_library(ridgeline_xml STATIC xml.cpp)
target_link_libraries(ridgeline_xml PUBLIC ridgeline_scenario pugixml::pugixml)
