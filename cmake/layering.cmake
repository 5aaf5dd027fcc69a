# Fails unless src/ is self-contained. Include it after src/ and before any other directory has defined its targets.
# A target can include the headers of lab/ only if it links a module of lab/, or through a path with "..", which
# scripts/lint.sh refuses.
get_property(product_directories DIRECTORY PROPERTY SUBDIRECTORIES)
foreach(directory ${product_directories})
  get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    foreach(property LINK_LIBRARIES INTERFACE_LINK_LIBRARIES INCLUDE_DIRECTORIES INTERFACE_INCLUDE_DIRECTORIES SOURCES)
      get_property(values TARGET ${target} PROPERTY ${property})
      string(REPLACE ${PROJECT_SOURCE_DIR} "" values "${values}")
      foreach(value ${values})
        if((value MATCHES "^twinrender_[a-z0-9_]+$" AND NOT TARGET ${value}) OR value MATCHES "/lab(/|>|$)")
          message(FATAL_ERROR "${property} of ${target} has ${value}, but src/ must depend on nothing in lab/")
        endif()
      endforeach()
    endforeach()
  endforeach()
endforeach()
