function(nmos_node_test file suite)
  add_test(NAME nmos_node.${suite} COMMAND ${ARGN} /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} ${suite})
  set_tests_properties(nmos_node.${suite} PROPERTIES TIMEOUT 300 SKIP_RETURN_CODE 77
                       ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/nmos_registry")
endfunction()

nmos_node_test(connections.py Receivers)
nmos_node_test(connections.py CutOff)
nmos_node_test(connections.py OutsideRegistry)
nmos_node_test(discovery.py Discovery ${CMAKE_CURRENT_SOURCE_DIR}/with_avahi.sh)
nmos_node_test(with_credentials.py WithCredentials)
nmos_node_test(keeping.py Backups)
nmos_node_test(keeping.py LentSpare)
nmos_node_test(keeping.py Versions)
nmos_node_test(streams.py Streams)
nmos_node_test(streams.py RegisteredSenders)
nmos_node_test(streams.py OwnNetwork ${CMAKE_CURRENT_SOURCE_DIR}/alone.sh)

add_test(NAME nmos_node.formats COMMAND fabric-lab drill ${CMAKE_CURRENT_SOURCE_DIR}/formats.toml --simulate)
