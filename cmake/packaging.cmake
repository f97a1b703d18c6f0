# Install rules for the program, its scenarios and the protocol core, and the Debian package.
include(CMakePackageConfigHelpers)

install(TARGETS ridgeline ridgeline-read-geodata)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/ridgeline)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY examples/embed DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR})

set(public_headers core.hpp key_schedule.hpp log_store.hpp node.hpp order.hpp provisioning.hpp reach.hpp types.hpp)
list(TRANSFORM public_headers PREPEND src/protocol/)
install(FILES ${public_headers} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/ridgeline/protocol)

add_library(ridgeline::protocol ALIAS ridgeline_protocol)
set_target_properties(ridgeline_protocol PROPERTIES EXPORT_NAME protocol)
install(
  TARGETS ridgeline_protocol
  EXPORT ridgeline-targets
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/ridgeline)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/ridgeline)
install(EXPORT ridgeline-targets NAMESPACE ridgeline:: DESTINATION ${config_directory})
write_basic_package_version_file(ridgeline-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/ridgeline-config.cmake ${PROJECT_BINARY_DIR}/ridgeline-config-version.cmake
        DESTINATION ${config_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Ridgeline maintainers")
set(CPACK_PACKAGE_DESCRIPTION
    "The ridgeline program, its built-in scenarios, and the protocol core as a static library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION comm)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "gpsd, libmbedtls-dev")
include(CPack)
