twinrender_add_module(logic twinrender_protocol twinrender_world PkgConfig::raft ZLIB::ZLIB hwy::hwy_contrib
  absl::node_hash_map absl::flat_hash_set absl::strings)
# See src/runtime/CMakeLists.txt.
target_compile_definitions(twinrender_logic PRIVATE ASIO_HAS_STD_ALIGNED_ALLOC)
set_source_files_properties(feed/tile_selection.cpp PROPERTIES COMPILE_DEFINITIONS "${TWINRENDER_HIGHWAY_DEFINITIONS}")
