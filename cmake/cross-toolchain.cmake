# Cross-compiles with Debian's g++-TRIPLET, against the libraries of scripts/fetch_cross_libraries.sh. Set
# TWINRENDER_TARGET_TRIPLET, such as aarch64-linux-gnu.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES TWINRENDER_TARGET_TRIPLET)
set(triplet ${TWINRENDER_TARGET_TRIPLET})
set(CMAKE_SYSTEM_NAME Linux)
string(REGEX REPLACE "-.*" "" CMAKE_SYSTEM_PROCESSOR ${triplet})
set(CMAKE_C_COMPILER ${triplet}-gcc)
set(CMAKE_CXX_COMPILER ${triplet}-g++)

cmake_path(SET library_root NORMALIZE ${CMAKE_CURRENT_LIST_DIR}/../build/${triplet}-libraries)
set(CMAKE_FIND_ROOT_PATH ${library_root})
set(CMAKE_FIND_ROOT_PATH_MODE_PROGRAM NEVER)
set(CMAKE_CXX_STANDARD_INCLUDE_DIRECTORIES ${library_root}/usr/include ${library_root}/usr/include/${triplet})
set(ENV{PKG_CONFIG_SYSROOT_DIR} ${library_root})
set(ENV{PKG_CONFIG_LIBDIR} ${library_root}/usr/lib/${triplet}/pkgconfig)
