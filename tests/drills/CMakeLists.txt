set(here ${CMAKE_CURRENT_SOURCE_DIR})
set(every_event --plant ${PROJECT_SOURCE_DIR}/drills/plants/small.toml --events ${here}/every-event.jsonl)

# The drills here, and the seeds that the search once found.
file(GLOB drills CONFIGURE_DEPENDS *.toml found/*.toml)
foreach(drill ${drills})
  cmake_path(GET drill STEM name)
  add_test(NAME drills.${name} COMMAND fabric-lab drill ${drill} --simulate)
endforeach()

add_test(NAME drills.every-event COMMAND fabric-lab drill ${every_event} --simulate)
add_test(NAME drills.search COMMAND fabric-lab search --seeds 40 --jobs 1)

fabric_test(drill fabric_search)
