# Each test that waits for real time gets a lane: CPUs that no other such test is given while it runs. CTest hands
# them out as resource groups, from the list that scripts/run-tests makes, and tests/own_cpus.sh keeps the test to them.
# The figures behind these numbers are in journal/ci-lanes.md.

set(unit_cpus 2)   # with one, the product starts no helping threads
set(plant_cpus 3)  # a plant's processes stall each other if they have fewer between them
set(wide_cpus 8)   # for a test that loses by any late packet, or keeps many processes busy. The most that scripts/run-tests lists.
if(FABRIC_SANITIZE)
  set(plant_cpus 6)  # which makes a plant cost about three times as much
endif()

# A test's command starts with one of these. Tests that open sockets need `own_network`, and `python` runs a script so.
set(own_cpus ${PROJECT_SOURCE_DIR}/tests/own_cpus.sh)
set(own_network ${own_cpus} ${PROJECT_SOURCE_DIR}/tests/own_network.sh)
set(python ${own_network} /usr/bin/python3 -B)

# Sets `lane` to the properties of a test that has this many CPUs.
function(lane_of cpus)
  set(lane PROCESSORS ${cpus} RESOURCE_GROUPS ${cpus},cpus:1 PARENT_SCOPE)
endfunction()

# Gives a lane to each test that this folder has added and not labelled `simulated`. PROCESSORS states its width,
# if that is not a plant's.
function(give_lanes)
  set_property(DIRECTORY PROPERTY FABRIC_HAS_LANES ON)
  get_directory_property(tests TESTS)
  foreach(test ${tests})
    get_test_property(${test} LABELS labels)
    if(simulated IN_LIST labels)
      continue()
    endif()
    get_test_property(${test} PROCESSORS cpus)
    if(NOT cpus)
      set(cpus ${plant_cpus})
    endif()
    lane_of(${cpus})
    set_tests_properties(${test} PROPERTIES ${lane})
    # Wider lanes go first. Later, narrow ones would take each CPU as it came free, and leave these to the very end.
    # One with RUN_SERIAL waits for the end: a lane does not keep out a stall of the whole machine, which a neighbour
    # can cause by filling fresh memory.
    get_test_property(${test} RUN_SERIAL alone)
    if(cpus GREATER plant_cpus AND NOT alone)
      set_tests_properties(${test} PROPERTIES COST ${cpus}000)
    endif()
  endforeach()
endfunction()

# These real plants run under the sanitizers in CI. Between them they use the code that joins the product to the
# kernel and to other programs, which no simulation does. scripts/soak runs the others.
function(covers_glue)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS glue)
endfunction()
