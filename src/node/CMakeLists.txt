meridian_library(node meridian_site nlohmann_json::nlohmann_json)
