# The Debian packages of scripts/package.sh. dpkg-shlibdeps adds the libraries that each one links.
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The twinrender developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Handover of live rendering sessions between edge sites")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

# Other releases of libraft have the same soname. Earlier ones lack safety fixes, and later ones change who frees
# raft_update.entries.batch. The upper bound admits Debian's revisions and repacks of this release.
set(server_dependencies "libraft0 (>= ${raft_VERSION}), libraft0 (<< ${raft_VERSION}.0~)")
# Only --picture reads the font.
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SUGGESTS fonts-dejavu-core)
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS fonts-dejavu-core)

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME twinrender)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "The twinrender program with the stand-in game, and systemd units.")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS "${server_dependencies}, adduser")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/packaging/)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libtwinrender-client${PROJECT_VERSION_MAJOR})
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The client library, with a C API.")

set(CPACK_DEBIAN_ENGINE_PACKAGE_NAME libtwinrender-engine${PROJECT_VERSION_MAJOR})
set(CPACK_DEBIAN_ENGINE_DESCRIPTION "The library of an engine process, with a C API.")

get_target_property(server_soversion twinrender_server_shared SOVERSION)
set(CPACK_DEBIAN_SERVER_PACKAGE_NAME libtwinrender-server${server_soversion})
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The library that gives a game's server program every twinrender command.")
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS ${server_dependencies})

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libtwinrender-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "Headers, CMake and pkg-config files, and examples.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS
  "${CPACK_DEBIAN_CLIENT_PACKAGE_NAME} (= ${PROJECT_VERSION}), ${CPACK_DEBIAN_SERVER_PACKAGE_NAME} (= ${PROJECT_VERSION})")
string(APPEND CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS
  ", ${CPACK_DEBIAN_ENGINE_PACKAGE_NAME} (= ${PROJECT_VERSION}), libjemalloc-dev")

include(CPack)
