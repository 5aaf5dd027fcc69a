find_package(GTest REQUIRED)
include(GoogleTest)
twinrender_add_subdirectories()
