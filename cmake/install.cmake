# Each component becomes one Debian package.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(library_names client)
if(NOT TWINRENDER_CLIENT_ONLY)
  list(APPEND library_names engine server)
  install(TARGETS twinrender COMPONENT program)
  # The program contains jemalloc.
  install(FILES /usr/share/doc/libjemalloc-dev/copyright TYPE DOC RENAME copyright.jemalloc COMPONENT program OPTIONAL)
  install(TARGETS twinrender_heap EXPORT twinrender)
  install(FILES src/heap/huge_page_heap.cpp DESTINATION ${CMAKE_INSTALL_DATADIR}/twinrender COMPONENT development)
  install(FILES packaging/cluster.toml packaging/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/twinrender COMPONENT program)
  install(FILES packaging/twinrender-edge@.service packaging/twinrender-logic@.service
    DESTINATION lib/systemd/system COMPONENT program)
  # Drop-ins apply in the order of their names, and an operator's must come later.
  install(FILES packaging/common.conf DESTINATION lib/systemd/system/twinrender-.service.d RENAME 00-common.conf
    COMPONENT program)
  install(FILES packaging/30-twinrender.conf DESTINATION lib/sysctl.d COMPONENT program)
endif()

foreach(name ${library_names})
  install(TARGETS twinrender_${name}_shared EXPORT twinrender
    LIBRARY COMPONENT ${name} NAMELINK_COMPONENT development
    INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
endforeach()

install(DIRECTORY include/twinrender TYPE INCLUDE COMPONENT development)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/twinrender USE_SOURCE_PERMISSIONS COMPONENT development)

# The libraries' dependencies are private, so the exported targets are the whole package configuration.
set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/twinrender)
install(EXPORT twinrender NAMESPACE twinrender:: FILE twinrender-config.cmake
  DESTINATION ${config_directory} COMPONENT development)
write_basic_package_version_file(twinrender-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/twinrender-config-version.cmake DESTINATION ${config_directory} COMPONENT development)

# The pkg-config files are relocatable, like the CMake package.
file(RELATIVE_PATH pkgconfig_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
list(REMOVE_ITEM library_names server)
foreach(name ${library_names})
  configure_file(packaging/twinrender.pc.in twinrender-${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/twinrender-${name}.pc
    DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)
endforeach()
