find_package(benchmark REQUIRED)
twinrender_add_subdirectories()
