# `cmake --install` and the packages. Libraries and headers have directories of their own, so
# that they can coexist with FoundationDB's.
include(CMakePackageConfigHelpers)

install(TARGETS cirruskv DESTINATION bin)
install(FILES packaging/alerts.yml packaging/dashboard.json DESTINATION share/cirruskv)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/cirruskv OPTIONAL)
install(DIRECTORY docs examples DESTINATION share/doc/cirruskv PATTERN __pycache__ EXCLUDE)

# The component `client` is also packaged alone.
install(TARGETS fdb_c EXPORT CirrusKVCApi DESTINATION lib/cirruskv COMPONENT client
        INCLUDES DESTINATION include/cirruskv)
install(DIRECTORY include/ DESTINATION include/cirruskv COMPONENT client)
install(FILES docs/client.md docs/compatibility.md DESTINATION share/doc/cirruskv-client
        COMPONENT client)
foreach(package libabsl libboost1.81 libfmt libprotozero libssl libxxhash nlohmann-json3)
  install(FILES /usr/share/doc/${package}-dev/copyright RENAME ${package} OPTIONAL
          DESTINATION share/doc/cirruskv-client/licenses COMPONENT client)
endforeach()

# In link order.
foreach(layer client cluster protocol rpc runtime base)
  set_target_properties(cirrus_${layer} PROPERTIES EXPORT_NAME ${layer})
  target_compile_features(cirrus_${layer} INTERFACE cxx_std_20)
  install(TARGETS cirrus_${layer} EXPORT CirrusKVClient DESTINATION lib/cirruskv
          INCLUDES DESTINATION include/cirruskv)
  install(DIRECTORY src/${layer} DESTINATION include/cirruskv
          FILES_MATCHING PATTERN *.h PATTERN *.inc PATTERN c_api EXCLUDE)
  string(APPEND client_link_flags " -lcirrus_${layer}")
endforeach()

install(EXPORT CirrusKVCApi NAMESPACE CirrusKV:: DESTINATION lib/cmake/CirrusKV COMPONENT client)
install(EXPORT CirrusKVClient NAMESPACE CirrusKV:: DESTINATION lib/cmake/CirrusKV)
write_basic_package_version_file(CirrusKVConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/CirrusKVConfig.cmake ${PROJECT_BINARY_DIR}/CirrusKVConfigVersion.cmake
        DESTINATION lib/cmake/CirrusKV COMPONENT client)

foreach(name cirruskv cirruskv-fdb-c)
  configure_file(packaging/${name}.pc.in ${name}.pc @ONLY)
endforeach()
install(FILES ${PROJECT_BINARY_DIR}/cirruskv.pc DESTINATION lib/pkgconfig)
install(FILES ${PROJECT_BINARY_DIR}/cirruskv-fdb-c.pc DESTINATION lib/pkgconfig COMPONENT client)

# These two have absolute paths, so only the package has them.
install(FILES packaging/cirruskv@.service DESTINATION /lib/systemd/system
        COMPONENT service EXCLUDE_FROM_ALL)
install(FILES packaging/cirruskv.default DESTINATION /etc/default RENAME cirruskv
        COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME cirruskv)
set(CPACK_PACKAGE_CONTACT "The CirrusKV developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Multi-tenant, strictly serializable key-value store")
set(CPACK_PACKAGE_DESCRIPTION "The server, the command-line tool and the client libraries.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL Unspecified client service)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "passwd, ca-certificates")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libabsl-dev, libboost1.81-dev, libfmt-dev, libprotozero-dev, libssl-dev")
foreach(field CONFLICTS PROVIDES REPLACES)
  set(CPACK_DEBIAN_PACKAGE_${field} cirruskv-client)
endforeach()
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(name conffiles postinst prerm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/${name})
endforeach()
include(CPack)
configure_file(packaging/CPackClientConfig.cmake.in CPackClientConfig.cmake @ONLY)
