# Embeds each file of web/ as an entry {"name", "content"} in web_assets.inc.
file(GLOB asset_paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_paths})
foreach(asset_path ${asset_paths})
  cmake_path(GET asset_path FILENAME asset_name)
  file(READ ${asset_path} asset_content)
  string(APPEND asset_entries "{\"${asset_name}\", R\"web_asset(${asset_content})web_asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT web_assets.inc CONTENT "@asset_entries@" @ONLY)

twinrender_add_module(web absl::strings OpenSSL::Crypto nlohmann_json::nlohmann_json)
target_include_directories(twinrender_web PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
