# Two packages: keel is the product, and keel-lab adds local clusters, fault injection and the benchmark.
# Their programs find each other, the guests and the slow-disk library by their own path, so lib/keel has the
# build folder's shape, and bin has links into it.
set(home lib/keel)

function(link_in_bin)
  foreach(program ${ARGN})
    file(CREATE_LINK ../${home}/bin/${program} ${CMAKE_CURRENT_BINARY_DIR}/${program} SYMBOLIC)
    install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${program} DESTINATION bin)
  endforeach()
endfunction()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME lab)
install(TARGETS keel-lab RUNTIME DESTINATION ${home}/bin)
install(TARGETS keel-slow-disk LIBRARY DESTINATION ${home}/lib/keel)
install(TARGETS guest_load RUNTIME DESTINATION ${home}/guests)
install(PROGRAMS keel-demo keel-etcd-chaos DESTINATION ${home}/bin)
link_in_bin(keel-demo keel-etcd-chaos)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/lab/harness DESTINATION ${home} PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/workloads DESTINATION share/keel)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME product)
install(TARGETS keel keeld keel-bank keel-runner RUNTIME DESTINATION ${home}/bin)
link_in_bin(keel keeld keel-bank)
install(TARGETS guest_settle guest_ledger RUNTIME DESTINATION ${home}/guests)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/keel_client DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(KeelConfigVersion.cmake COMPATIBILITY SameMajorVersion ARCH_INDEPENDENT)
configure_file(keel.pc.in keel.pc @ONLY)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/keel DESTINATION include)
install(FILES KeelConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/KeelConfigVersion.cmake DESTINATION share/cmake/Keel)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/keel.pc DESTINATION share/pkgconfig)

install(PROGRAMS keel-tun DESTINATION ${home}/bin)
install(FILES keel@.service keel-tun@.service DESTINATION lib/systemd/system)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME keel)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/keel)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION share/doc/keel PATTERN __pycache__ EXCLUDE)
install(SCRIPT installed_links.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_PACKAGE_CONTACT "The Keel project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "VMs that survive the loss of their host")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_STRIP_FILES ON)

set(CPACK_DEBIAN_PRODUCT_PACKAGE_NAME keel)
set(CPACK_DEBIAN_PRODUCT_DESCRIPTION
  "Keel keeps VMs running through host crashes and planned moves, losing nothing\nand repeating nothing.")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_DEPENDS "adduser, iproute2")
# A host needs none of these: they are for the lease store and the Python client.
set(CPACK_DEBIAN_PRODUCT_PACKAGE_RECOMMENDS "etcd-server, etcd-client, python3")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_SUGGESTS keel-lab)
set(CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst ${CMAKE_CURRENT_SOURCE_DIR}/prerm)

set(CPACK_DEBIAN_LAB_PACKAGE_NAME keel-lab)
set(CPACK_DEBIAN_LAB_DESCRIPTION
  "Keel's laboratory: clusters on one machine, fault injection, the benchmark\nand the demo. Production hosts do not need it.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "keel (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_LAB_PACKAGE_RECOMMENDS "etcd-server, etcd-client, iproute2, nftables, python3, strace")
# Its files were once in keel.
set(CPACK_DEBIAN_LAB_PACKAGE_BREAKS "keel (<< 0.5.0)")
set(CPACK_DEBIAN_LAB_PACKAGE_REPLACES "keel (<< 0.5.0)")
include(CPack)
