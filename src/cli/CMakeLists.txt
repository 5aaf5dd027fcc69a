twinrender_add_module(cli CLI11::CLI11 twinrender_protocol twinrender_scenario)
target_compile_definitions(twinrender_cli PRIVATE TWINRENDER_VERSION="${PROJECT_VERSION}")
