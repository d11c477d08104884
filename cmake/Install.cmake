# What `cmake --install` puts in place, and the Debian package of it.
include(GNUInstallDirs)

set(packaging ${PROJECT_SOURCE_DIR}/packaging)

install(TARGETS fabric fabric-gateway fabric-lab)

# These keep the layout of the checkout, as drills and the manual refer to other files by relative paths.
# They are a component so that tests/docs can install them alone, and follow their links.
install(DIRECTORY docs drills examples monitoring plants
        DESTINATION ${CMAKE_INSTALL_DATADIR}/fabric COMPONENT manual
        USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DATADIR}/fabric COMPONENT manual)
install(CODE "
  set(manual ${CMAKE_INSTALL_DATADIR}/fabric)
  cmake_path(ABSOLUTE_PATH manual BASE_DIRECTORY \"\${CMAKE_INSTALL_PREFIX}/\")
  include(\"${CMAKE_CURRENT_LIST_DIR}/UnlinkJournal.cmake\")" COMPONENT manual)

# The licences of the code that is compiled or bundled into the programs ask for these to go with them.
install(FILES ${packaging}/NOTICE DESTINATION ${CMAKE_INSTALL_DATADIR}/fabric)
install(FILES ${packaging}/copyright DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/media-fabric)
foreach(bundled node-react node-react-dom node-scheduler libcli11-dev libtomlplusplus-dev libfmt-dev
                libspdlog-dev libutf8proc-dev libprotobuf-dev libboost1.81-dev libstdc++-12-dev)
  file(REAL_PATH /usr/share/doc/${bundled}/copyright notice)
  install(FILES ${notice} DESTINATION ${CMAKE_INSTALL_DATADIR}/fabric/notices RENAME ${bundled})
endforeach()

# A unit names the program by its full path, and the prefix is known only at the time of installing.
function(fabric_install_unit template unit role)
  set(made ${PROJECT_BINARY_DIR}/units/${unit})
  install(CODE "
    set(role ${role})
    set(bin ${CMAKE_INSTALL_BINDIR})
    cmake_path(ABSOLUTE_PATH bin BASE_DIRECTORY \"\${CMAKE_INSTALL_PREFIX}\")
    file(READ \"${packaging}/common.service.in\" common)
    configure_file(\"${packaging}/${template}\" \"${made}\" @ONLY)")
  install(FILES ${made} DESTINATION lib/systemd/system)
endfunction()
fabric_install_unit(plant.service.in fabric.service up)
# packaging/prerm names each of these too, to stop it.
foreach(role registry router node gateway)
  fabric_install_unit(process.service.in fabric-${role}@.service ${role})
endforeach()
install(FILES ${packaging}/kernel-forwarding.conf DESTINATION ${CMAKE_INSTALL_DATADIR}/fabric)
install(FILES ${packaging}/sysusers.conf DESTINATION lib/sysusers.d RENAME fabric.conf)
install(FILES ${packaging}/sysctl.conf DESTINATION lib/sysctl.d RENAME 10-fabric.conf)

set(CPACK_GENERATOR DEB)
# Debian has an unrelated package named fabric, which an upgrade would put in the place of one so named.
set(CPACK_PACKAGE_NAME media-fabric)
set(CPACK_PACKAGE_CONTACT "The fabric project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "routing fabric for live video, audio and data")
set(CPACK_PACKAGE_DESCRIPTION "Carries media as RTP streams over many hops, keeps them aligned to one clock,
and switches many destinations on one named frame from a replicated registry.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
# Stages the files under DESTDIR, so that the units see the true prefix.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "tzdata, systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging}/postinst ${packaging}/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
