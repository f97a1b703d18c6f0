find_package(nlohmann_json REQUIRED)
find_package(pugixml REQUIRED)
ridgeline_add_tests(history ridgeline_history nlohmann_json::nlohmann_json pugixml::pugixml)
